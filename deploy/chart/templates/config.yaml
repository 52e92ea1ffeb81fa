apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vatkeep.labels" . | nindent 4 }}
data:
  {{- (.Files.Glob "files/*").AsConfig | nindent 2 }}
  roster.toml: {{ required "set roster" .Values.roster | toJson }}
  {{- range $this := until (include "vatkeep.copies" $ | int) }}
  kernel-{{ $this }}.toml: |
    id = {{ required "set id" $.Values.id | toJson }}
    name = {{ required "set name" $.Values.name | toJson }}
    peer_listen = "0.0.0.0:7400"
    client_listen = "0.0.0.0:7401"
    monitor_listen = "0.0.0.0:7403"
    client_url = {{ include "vatkeep.clientUrl" (list $ $this) | toJson }}

    [client_tls]
    certificate = "/etc/vatkeep/tls/tls.crt"
    key = "/etc/vatkeep/tls/tls.key"

    [copies]
    this = {{ add1 $this }}
    listen = "0.0.0.0:7402"
    {{- range until (include "vatkeep.copies" $ | int) }}

    [[copies.member]]
    number = {{ add1 . }}
    address = "{{ include "vatkeep.host" (list $ .) }}:7402"
    client_url = {{ include "vatkeep.clientUrl" (list $ .) | toJson }}
    {{- end }}
    {{- $.Values.extraConfig | nindent 4 }}
  {{- end }}
