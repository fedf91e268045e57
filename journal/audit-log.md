# The audit log

**Problem.** Granting rights, revoking a key and exporting all secrets logged nothing, so an operator could not tell who had changed what.

| Option | Result |
|---|---|
| A log line on the root's leader | Spread over all servers that have ever led, and lost in a crash between the commit and the write |
| Each handler appends an event | Atomic, but the next handler is unaudited unless its author remembers |
| A second transaction after the handler | A failover between the two loses the event, and a retry repeats it |
| A hook in the transaction that has the call's request ID (chosen) | Atomic and exactly once, because that transaction already is. No handler knows of it |
| A log in every tablet | Atomic for purges too, but a purge would copy the object keys that it must erase, and a read would need all tablets |

The first design hooked every transaction of the handler. That is wrong: `StartWave` and the reports probe nodes first, and may commit their states,
so a refused request would have had an event. Only the transaction with the request ID is the call's effect. `Initialize` had none, and now has one.

A handler without such a transaction still gets its event, in a transaction of its own before the answer. A forgotten read-only method therefore shows as noise,
never as a gap.

**Arguments** come from reflection, for the same reason. All byte strings and all fields with a secret's name are redacted, so a new request type is safe by default.

**Time** is the leader's cluster time without the confirmation that `Transaction.GetTime` waits for. A repair of a cluster with wrong clocks must not need more than it did.

**Bound.** Bytes, not events: an event has about 250 bytes, and that of `init` up to 8 KiB. The append deletes the oldest events in the same transaction, so no background task is needed.

**Not recorded.** A gateway reads all secret keys at its start. An event for that would make its start depend on a write to the root, which a full disk refuses.

**Cost.** A call of a server pays one scan of its caller's roles. An administrative change writes two more keys in its one commit.
