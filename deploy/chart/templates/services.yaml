apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vatkeep.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A copy must reach the others before it can be ready.
  publishNotReadyAddresses: true
  selector: {{- include "vatkeep.labels" . | nindent 4 }}
  ports:
    - { name: peers, port: 7400 }
    - { name: clients, port: 7401 }
    - { name: copies, port: 7402 }
    - { name: monitor, port: 7403 }
{{- if .Values.publicServiceType }}
{{- range until (include "vatkeep.copies" $ | int) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "vatkeep.labels" $ | nindent 4 }}
spec:
  type: {{ $.Values.publicServiceType }}
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ . }}
  ports:
    - { name: peers, port: 7400 }
    - { name: clients, port: 7401 }
{{- end }}
{{- end }}
