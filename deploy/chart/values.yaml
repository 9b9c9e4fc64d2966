# The first five have no default. docs/deploy.md says how to make each.

# Where you have pushed the image of scripts/build-image, with its tag.
image: ""
# One entry for each etcd group, such as "https://etcd-0.etcd:2379,https://etcd-1.etcd:2379,https://etcd-2.etcd:2379".
etcd: []
# Such as s3://my-bucket/pagefold. Keys go in packsSecret.
packs: ""
# A Secret with tls.crt, tls.key and ca.crt. The certificate names *.RELEASE-server.NAMESPACE.svc.CLUSTER_DOMAIN.
tlsSecret: ""
# A Secret with trusted.keys, the public keys that sign tokens.
tokenKeysSecret: ""

# A Secret whose entries become the servers' variables, such as AWS_ACCESS_KEY_ID. Leave it out to use the pods' role.
packsSecret: ""
# A Secret with the tls.crt and tls.key that servers show to etcd, and etcd's ca.crt.
etcdSecret: ""

clusterDomain: cluster.local
imagePullSecrets: []

server:
  replicas: 3
  # The memory for pages. Allow the pod about 2 GiB more.
  cache: 1GiB
  # A limit on processor time would pause a server for long enough to cost it its databases.
  resources:
    requests: { cpu: "1", memory: 3Gi }
    limits: { memory: 3Gi }
  # Each server's disk is only a cache, but a purge must be able to reach it, so it outlives the pod.
  disk: 50Gi
  storageClassName: ""
  serviceAccountName: ""
  # Further variables, such as { PAGEFOLD_LOG: debug }.
  env: {}
  nodeSelector: {}
  tolerations: []

gateway:
  replicas: 2
  # A Secret with tls.crt and tls.key for the name that callers use. By default it is tlsSecret.
  tlsSecret: ""
  serviceType: ClusterIP
  # "[::]" in a cluster with only IPv6.
  listen: 0.0.0.0
  resources:
    requests: { cpu: "1", memory: 2Gi }
    limits: { memory: 2Gi }
  env: {}
  nodeSelector: {}
  tolerations: []
