# operator2-5: the gateway promised a key window that was not in force

Found by an independent test (a model). While a longer `key_window` was pending, `key_shared_until` used it, and the call executed again before that time.

**Cause.** The client took the window from the registry's descriptor, and the engine from the committee's.

**Fix.** Engine version 3 keeps such keys for ever, and the gateway states no end (bug-known-9.md). For version 2, the client reports the shortest
possible window, 1 s, while the current or next committee has another descriptor than the registry. A later vote for a shorter window can still
undercut a stated time under version 2, whose rules cannot change.

**Test.** `TestKeyWindowOfAPendingDescriptorIsNotReported` failed before. The script takes 22 minutes, and was not run again.

**Cost.** Under version 2, `key_shared_until` is needlessly early during any pending upgrade.
