apiVersion: v2
name: pagefold
description: Pagefold's servers and gateways, on your own etcd and S3
type: application
version: 0.3.0
appVersion: "0.3.0"
kubeVersion: ">=1.30.0-0"
