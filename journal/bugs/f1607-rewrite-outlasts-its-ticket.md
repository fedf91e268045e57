# F1607: the rewrite of a PUT outlasted the ticket of its moved key

- **Found by** a model-run test of the fix of [F1410](f1372-f1410-missed-eviction-refuses-a-put.md).
- **Symptom.** A PUT of 400 MiB got 503. Its key had moved, the default encryption had changed, and `gc` ran during its second write, on a link of 50 Mbit/s.
- **Cause.** The ticket that keeps the refused content expired after 30 s.
- **Fix.** The gateway renews it during the rewrite, with `metadata.RenewTicket` (level 5), which changes only a ticket that exists.
- **Rejected.** Repeating `CreateTicket` needs no level, but can restore a ticket that a commit or abort has consumed, so that the home gets two decisions.
- **Cost.** One transaction per 5 s of such a rewrite. `gc --wait` waits for its end, and can reach its timeout.
- **Open.** Below level 5 the ticket still expires, and the client has to repeat the PUT. `f1607_rewrite_of_a_moved_key_below_level_5.py` in `test/openbugs` shows that.
- **Tests.** `TestRanges/RewriteOfMovedKey`, `TestForeignContentRaces/renewal_of_a_ticket`. The script passes.
