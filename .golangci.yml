version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    forbidigo:
      forbid:
        - pattern: ^time\.Now$
          msg: The local wall clock may be wrong. Use Transaction.GetTime, or a clock.Shared.
  exclusions:
    rules:
      # Other packages also use time.Now to measure durations.
      - linters: [forbidigo]
        path-except: ^internal/(metadata|lifecycle|controller/statemachine)/
      - linters: [forbidigo]
        path: _test\.go$
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
