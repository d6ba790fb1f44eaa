package ledger

// PurgeVerificationCache makes the ledger verify every signature and proof again.
func (l *Ledger) PurgeVerificationCache() { l.verificationCache.Purge() }
