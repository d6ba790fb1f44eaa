package ledger

// PurgeVerificationCache makes the ledger verify every signature and proof again.
func (l *Ledger) PurgeVerificationCache() { l.verificationCache.Purge() }

// HasBudget reports whether a kind of transaction has a quota, or a rule that bounds it.
func HasBudget(kind string) bool { return budgets[transactionKind(kind)] != budget{} }
