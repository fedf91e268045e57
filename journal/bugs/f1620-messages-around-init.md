# F1620: two messages around `init` misled

- **Found by** a model-run first deployment by the manual, with each host in a network namespace.
- **Symptom.** Before `init`, and between steps 3 and 4 of a restore, `status` said that none of the members of tablet 0 answers, although every server ran. A second `init` printed a new key, and its error did not say that this key does not work.
- **Cause.** A router that knows no member cannot tell silent servers from a tablet that does not exist. `init` prints its key first, because an attempt that fails may have stored it.
- **Fix.** The first message names both causes. The second says that no key was stored, and how to create one.
- **Cost.** None.
- **Tests.** `TestOutageIsReportedAsSoonAsItsEvidenceAllows`, `TestDeployment`.
