{{- if not .Values.founding }}
{{- range list "replica" "gateway" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}s
  labels: {{- include "gavel.labels" (list $ .) | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "gavel.labels" (list $ .) | nindent 6 }}
{{- end }}
{{- end }}
