{{- if not .Values.founding }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "gavel.labels" (list . "gateway") | nindent 4 }}
spec:
  replicas: {{ .Values.gateways.count }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- include "gavel.labels" (list . "gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "gavel.labels" (list . "gateway") | nindent 8 }}
    spec:
      {{- include "gavel.pod" (list . "gateway") | nindent 6 }}
      containers:
        - name: gateway
          {{- include "gavel.container" (list . "gateway") | nindent 10 }}
          {{- include "gavel.probes" . | nindent 10 }}
          env: {{- include "gavel.env" . | nindent 12 }}
          args:
            - gateway
            - --certs=/etc/gavel
            - --token-file=/etc/gavel/gateway.token
            - --listen={{ .Values.listenOn }}:7400
            - --advertise={{ .Values.gateways.advertise | default (printf "%s.%s.svc.%s:7400" .Release.Name .Release.Namespace .Values.clusterDomain) }}
            {{- range until (int .Values.replicas.count) }}
            - --replicas={{ $.Release.Name }}-{{ . }}.{{ include "gavel.domain" $ }}:7401
            {{- end }}
            {{- range .Values.gateways.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: api, containerPort: 7400}
          volumeMounts:
            - {name: certs, mountPath: /etc/gavel, readOnly: true}
      volumes:
        - name: certs
          secret:
            secretName: {{ .Release.Name }}-gateways
            defaultMode: 288 # 0440
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "gavel.labels" (list . "gateway") | nindent 4 }}
spec:
  type: {{ .Values.gateways.serviceType }}
  selector: {{- include "gavel.labels" (list . "gateway") | nindent 4 }}
  ports:
    - {name: api, port: 7400}
{{- end }}
