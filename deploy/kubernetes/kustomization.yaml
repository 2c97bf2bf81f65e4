apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lethe
resources: [nodes.yaml, gateways.yaml]
images:
  - name: lethe
    newName: registry.example.com/lethe # yours; no image is published
    newTag: "1"
