package ledger

// PurgeVerifiedClaims makes the ledger verify every signature and proof again.
func (l *Ledger) PurgeVerifiedClaims() { l.verifiedClaims.Purge() }
