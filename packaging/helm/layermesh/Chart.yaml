apiVersion: v2
name: layermesh
description: A group of origins, with its encoders, trackers and relays. See docs/operators/kubernetes.md.
type: application
version: 0.6.0
kubeVersion: ">=1.26.0-0" # for TCP and UDP at one load balancer
