# Three nodes on Kubernetes, with TLS. Build container/Containerfile, push the image to your own registry, and name it below.
# Make `certs` as docs/install.md says, for the nodes driftwood-0 to driftwood-2, each with the host driftwood-clients. Then:
#
#   kubectl create secret generic driftwood --from-file=certs/{secret,token,secret_key,ca.pem,revoked.pem}
#   kubectl create secret generic driftwood-nodes --from-file=certs/nodes
#   kubectl apply -f container/statefulset.yaml
#   kubectl port-forward driftwood-0 7400     # and then `init` once, at a host that its certificate has, such as localhost
#
# Every pod can read every node's key, so revoking one node means nothing.
apiVersion: v1
kind: Service
metadata: {name: driftwood}
spec:
  clusterIP: None
  # A node is ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {app: driftwood}
  ports: [{name: peers, port: 7401}]
---
apiVersion: v1
kind: Service
metadata: {name: driftwood-clients}
spec:
  selector: {app: driftwood}
  ports: [{name: https, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: driftwood}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: driftwood}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: driftwood}
spec:
  serviceName: driftwood
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: {matchLabels: {app: driftwood}}
  template:
    metadata: {labels: {app: driftwood}}
    spec:
      enableServiceLinks: false
      # Changing the files' group at every start would make the disk look restored.
      securityContext: {fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: driftwood}}}
      containers:
        - name: node
          image: driftwood
          resources: {requests: {memory: 3Gi}, limits: {memory: 3Gi}}
          env:
            - {name: DRIFTWOOD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: DRIFTWOOD_RACK, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: DRIFTWOOD_MEMORY, value: 3g}
            - {name: DRIFTWOOD_PEER_ADDRESS, value: "$(DRIFTWOOD_NAME).driftwood:7401"}
            - {name: DRIFTWOOD_CLUSTER_SEEDS, value: "driftwood-0.driftwood:7401, driftwood-1.driftwood:7401, driftwood-2.driftwood:7401"}
            - {name: DRIFTWOOD_CLUSTER_SECRET_FILE, value: /secrets/secret}
            - {name: DRIFTWOOD_AUTH_TOKEN_FILE, value: /secrets/token}
            - {name: DRIFTWOOD_AUTH_ACCESS_KEY, value: admin}
            - {name: DRIFTWOOD_AUTH_SECRET_KEY_FILE, value: /secrets/secret_key}
            - {name: DRIFTWOOD_TLS_CA, value: /secrets/ca.pem}
            - {name: DRIFTWOOD_TLS_REVOKED, value: /secrets/revoked.pem}
            - {name: DRIFTWOOD_TLS_CERTIFICATE, value: "/nodes/$(DRIFTWOOD_NAME).pem"}
            - {name: DRIFTWOOD_TLS_KEY, value: "/nodes/$(DRIFTWOOD_NAME).key"}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7400, path: /v1/health}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/driftwood}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: nodes, mountPath: /nodes, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: driftwood}}
        - {name: nodes, secret: {secretName: driftwood-nodes}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
