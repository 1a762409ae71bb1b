{{- if not .Values.founding }}
# No pod of this set formats a volume. On an empty one, a replica copies the others, or waits for them.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "gavel.labels" (list . "replica") | nindent 4 }}
spec:
  replicas: {{ .Values.replicas.count }}
  serviceName: {{ .Release.Name }}-replicas
  # None is ready until the others have started.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "gavel.labels" (list . "replica") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "gavel.labels" (list . "replica") | nindent 8 }}
    spec: {{- include "gavel.replica" . | nindent 6 }}
  volumeClaimTemplates: {{- include "gavel.claims" . | fromJsonArray | toYaml | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-replicas
  labels: {{- include "gavel.labels" (list . "replica") | nindent 4 }}
spec:
  clusterIP: None
  # Replicas must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "gavel.labels" (list . "replica") | nindent 4 }}
  ports:
    - {name: api, port: 7401}
    - {name: peer, port: 7501}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-replicas
  labels: {{- include "gavel.labels" (list . "replica") | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "gavel.labels" (list . "replica") | nindent 6 }}
  ingress:
    - ports: [{port: 7401}]
    - ports: [{port: 7501}]
      from:
        - podSelector:
            matchLabels: {{- include "gavel.labels" (list . "replica") | nindent 14 }}
{{- end }}
