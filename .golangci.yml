version: "2"

run:
  allow-parallel-runners: true
  build-tags: [faults, spiral]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - dupl
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - gocyclo
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    gocyclo:
      min-complexity: 25
    govet:
      enable: [nilness, unusedwrite]
      disable: [composites] # small pairs such as kv.Span read well without field names
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling] # Close, Flush, os.Remove and prints
    rules:
      - linters: [dupl]
        path: ^internal/verify/planted/ # tables of bugs all have one shape
      - linters: [unparam]
        path: ^cmd/
        text: '\.Run - ' # kong fixes that signature

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/lanternway/lethe]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
