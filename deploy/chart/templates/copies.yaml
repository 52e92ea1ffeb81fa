apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vatkeep.labels" . | nindent 4 }}
spec:
  replicas: {{ include "vatkeep.copies" . }}
  serviceName: {{ .Release.Name }}
  podManagementPolicy: Parallel
  # A rolling update would stop one copy while another is down, and the leader at any point. The script `restart` does neither.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{- include "vatkeep.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "vatkeep.labels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.spreadBy }}
              labelSelector:
                matchLabels: {{- include "vatkeep.labels" . | nindent 18 }}
      containers:
        - name: vatkeep
          image: {{ required "set image" .Values.image | quote }}
          command: [sh, /etc/vatkeep/config/start]
          env:
            - { name: VATKEEP_DIR, value: /var/lib/vatkeep/kernel }
            - { name: VATKEEP_LOG_FORMAT, value: json }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: STOPPED, value: {{ .Values.stopped | toString | quote }} }
          ports:
            - { name: monitor, containerPort: 7403 }
          # A follower that has caught up is sound, so a drain goes on only when it can spare the next copy.
          readinessProbe:
            httpGet: { path: /health/sound, port: 7403 }
            periodSeconds: 2
          {{- if ne (toString .Values.stopped) "true" }}
          startupProbe:
            httpGet: { path: /health/live, port: 7403 }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /health/live, port: 7403 }
            timeoutSeconds: 10
            failureThreshold: 6
          {{- end }}
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/vatkeep }
            - { name: config, mountPath: /etc/vatkeep/config }
            - { name: secret, mountPath: /etc/vatkeep/secret }
            - { name: tls, mountPath: /etc/vatkeep/tls }
      volumes:
        - { name: config, configMap: { name: {{ .Release.Name }} } }
        - { name: secret, secret: { secretName: {{ required "set secret" .Values.secret | quote }}, defaultMode: 0440 } }
        - { name: tls, secret: { secretName: {{ required "set tlsSecret" .Values.tlsSecret | quote }}, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ .Values.storage.size }} } }
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "vatkeep.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "vatkeep.labels" . | nindent 6 }}
