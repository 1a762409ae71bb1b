{{/* These three take (list $ COMPONENT), where that is "replica" or "gateway". */}}
{{- define "gavel.labels" -}}
app.kubernetes.io/name: gavel
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "gavel.pod" -}}
{{- $values := get (first .).Values (print (last .) "s") -}}
automountServiceAccountToken: false
# Or a Service named gavel would set GAVEL_ variables.
enableServiceLinks: false
terminationGracePeriodSeconds: 30
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  {{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ $key }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "gavel.labels" $ | nindent 8 }}
  {{- end }}
{{- end }}

{{- define "gavel.container" -}}
{{- $root := first . -}}
image: "{{ $root.Values.image.repository }}:{{ $root.Values.image.tag | default $root.Chart.AppVersion }}"
resources: {{ toJson (get $root.Values (print (last .) "s")).resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Only readiness depends on the other pods, so an outage restarts nothing. */}}
{{- define "gavel.probes" -}}
startupProbe:
  httpGet: {path: /healthz, port: api, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 900
livenessProbe:
  httpGet: {path: /healthz, port: api, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: api, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{- define "gavel.env" -}}
- name: GAVEL_NAME
  valueFrom:
    fieldRef: {fieldPath: metadata.name}
# Kubernetes 1.35 and later copy this label from the node. Without it, the pod has no zone.
- name: GAVEL_ZONE
  valueFrom:
    fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
- name: GAVEL_CLUSTER
  valueFrom:
    configMapKeyRef: {name: {{ .Release.Name }}-cluster, key: id}
- name: GAVEL_LOG_FORMAT
  value: json
{{- end }}

{{/* The domain of the replicas' own names. */}}
{{- define "gavel.domain" -}}
{{ .Release.Name }}-replicas.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The labels of a lasting witness's claim as JSON, or nothing if the witness is in memory. Kubernetes refuses to
change a StatefulSet's claims, so by default one that exists keeps what it has. */}}
{{- define "gavel.lastingWitness" -}}
{{- $live := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $witness := .Values.replicas.witness }}
{{- $lasts := or (empty $live) (not (empty $witness.className)) }}
{{- /* A witness that is restored with its data vouches for an old disk. */}}
{{- $labels := dict "velero.io/exclude-from-backup" "true" }}
{{- range dig "spec" "volumeClaimTemplates" list $live }}
  {{- if eq .metadata.name "witness" }}{{ $lasts = true }}{{ $labels = .metadata.labels | default dict }}{{ end }}
{{- end }}
{{- if kindIs "bool" $witness.lasting }}{{ $lasts = $witness.lasting }}{{ end }}
{{- if $lasts }}{{ toJson $labels }}{{ end }}
{{- end }}

{{/* The claims that each replica has, as JSON. */}}
{{- define "gavel.claims" -}}
{{- $wanted := dict "data" .Values.replicas.storage }}
{{- $lasting := include "gavel.lastingWitness" . }}
{{- with .Values.replicas }}
  {{- $witness := dict "size" .witness.size "className" (.witness.className | default .storage.className) }}
  {{- if $lasting }}{{ $_ := set $wanted "witness" $witness }}{{ end }}
{{- end }}
{{- $claims := list }}
{{- range $name, $volume := $wanted }}
  {{- $spec := dict "accessModes" (list "ReadWriteOnce") "resources" (dict "requests" (dict "storage" $volume.size)) }}
  {{- with $volume.className }}{{ $_ := set $spec "storageClassName" . }}{{ end }}
  {{- $metadata := dict "name" $name }}
  {{- if eq $name "witness" }}{{ with fromJson $lasting }}{{ $_ := set $metadata "labels" . }}{{ end }}{{ end }}
  {{- $claims = append $claims (dict "metadata" $metadata "spec" $spec) }}
{{- end }}
{{- toJson $claims }}
{{- end }}

{{- define "gavel.onePerNode" -}}
{{- if not .Values.replicas.shareNodes -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "gavel.labels" (list . "replica") | nindent 12 }}
{{- end }}
{{- end }}

{{/* A replica's pod. It ends with its list of volumes, which lacks the claims. */}}
{{- define "gavel.replica" -}}
{{ include "gavel.pod" (list . "replica") }}
{{ include "gavel.onePerNode" . }}
containers:
  - name: replica
    {{- include "gavel.container" (list . "replica") | nindent 4 }}
    {{- include "gavel.probes" . | nindent 4 }}
    env: {{- include "gavel.env" . | nindent 6 }}
      # If the two volumes share a disk, the replica starts, and its witness counts as none.
      - {name: GAVEL_WITNESS_SHARES_DEVICE, value: "true"}
    args:
      - server
      - --data=/var/lib/gavel/data
      - --witness=/witness/witness
      - --lasting-witness={{ not (empty (include "gavel.lastingWitness" .)) }}
      - --certs=/etc/gavel/$(GAVEL_NAME)
      - --listen={{ .Values.listenOn }}:7401
      - --peer-listen={{ .Values.listenOn }}:7501
      {{- range until (int .Values.replicas.count) }}
      - --peers={{ $.Release.Name }}-{{ . }}={{ $.Release.Name }}-{{ . }}.{{ include "gavel.domain" $ }}:7501
      {{- end }}
      {{- range .Values.replicas.args }}
      - {{ quote . }}
      {{- end }}
    ports:
      - {name: api, containerPort: 7401}
      - {name: peer, containerPort: 7501}
    volumeMounts:
      - {name: data, mountPath: /var/lib/gavel}
      - {name: witness, mountPath: /witness}
      - {name: certs, mountPath: /etc/gavel, readOnly: true}
volumes:
  - name: certs
    secret:
      secretName: {{ .Release.Name }}-replicas
      defaultMode: 288 # 0440
      items:
        {{- range until (int .Values.replicas.count) }}
        {{- $name := print $.Release.Name "-" . }}
        - {key: {{ $name }}.pem, path: {{ $name }}/replica.pem}
        - {key: ca.pem, path: {{ $name }}/ca.pem}
        - {key: token-keys.pem, path: {{ $name }}/token-keys.pem}
        {{- end }}
  {{- if not (include "gavel.lastingWitness" .) }}
  - name: witness
    emptyDir: {medium: Memory, sizeLimit: 1Mi}
  {{- end }}
{{- end }}
