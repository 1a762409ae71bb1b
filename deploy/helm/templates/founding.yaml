{{- /*
Only deploy/helm/found renders this, with the ID that it has just drawn. It takes the place of everything else, so a
release that serves cannot have it left on.

Each pod formats its volume once, and is never restarted. It then stays, reaching nobody, until the script deletes it:
a volume may be bound to its first pod's node, and only pods that are running keep each other apart.
*/}}
{{- if .Values.founding }}
{{- if .Release.IsUpgrade }}{{ fail "a release that exists cannot be founded again" }}{{ end }}
{{- $claims := include "gavel.claims" . | fromJsonArray }}
{{- $service := printf "%s.%s.svc" .Release.Name .Release.Namespace }}
# gateway-hosts: {{ .Release.Name }},{{ $service }},{{ $service }}.{{ .Values.clusterDomain }}
{{- with .Values.gateways.advertise }},{{ regexReplaceAll ":[0-9]+$" . "" | trimAll "[]" }}{{ end }}
{{- range until (int .Values.replicas.count) }}
{{- $name := print $.Release.Name "-" . }}
# replica: {{ $name }}={{ $name }}.{{ include "gavel.domain" $ }},localhost
apiVersion: v1
kind: Pod
metadata:
  name: {{ $name }}
  labels: {{- include "gavel.labels" (list $ "replica") | nindent 4 }}
spec:
  restartPolicy: Never
  initContainers:
    - name: format
      {{- include "gavel.container" (list $ "replica") | nindent 6 }}
      args: [cluster, init, --data=/var/lib/gavel/data, --name={{ $name }}, --cluster={{ $.Values.founding }}]
      volumeMounts:
        - {name: data, mountPath: /var/lib/gavel}
  {{- include "gavel.replica" $ | nindent 2 }}
    {{- range $claims }}
    - name: {{ .metadata.name }}
      persistentVolumeClaim: {claimName: {{ .metadata.name }}-{{ $name }}}
    {{- end }}
{{- range $claims }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .metadata.name }}-{{ $name }}
  labels: {{- include "gavel.labels" (list $ "replica") | nindent 4 }}
    {{- with .metadata.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec: {{- toYaml .spec | nindent 2 }}
{{- end }}
---
{{- end }}
{{- end }}
