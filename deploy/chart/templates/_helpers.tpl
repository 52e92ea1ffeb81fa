{{- define "vatkeep.labels" -}}
app.kubernetes.io/name: vatkeep
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* Takes the chart's context and a pod's index. */}}
{{- define "vatkeep.host" -}}
{{- $release := (first .).Release -}}
{{ $release.Name }}-{{ last . }}.{{ $release.Name }}.{{ $release.Namespace }}.svc
{{- end }}

{{- define "vatkeep.clientUrl" -}}
{{- $urls := (first .).Values.clientUrls -}}
{{- if $urls }}{{ index $urls (last .) }}{{ else }}https://{{ include "vatkeep.host" . }}:7401{{ end }}
{{- end }}

{{- define "vatkeep.copies" -}}
{{- $copies := toString .Values.copies -}}
{{- if has $copies (list "2" "3") }}{{ $copies }}{{ else }}{{ fail "copies is 2 or 3" }}{{ end }}
{{- end }}
