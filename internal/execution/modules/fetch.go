package modules

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
)

// obtainCode returns the module's code once it is stored.
func (s *Set) obtainCode(m *module, logger *slog.Logger) ([]byte, error) {
	var backoff transport.Backoff
	var limiter TransferLimiter
	logMissing := sync.OnceFunc(func() { logger.Info("waiting for a module from a peer or an upload") })
	for {
		code, state, err := s.searchCode(m, &limiter)
		s.setCodeState(m, state)
		if state == codeStored || err != nil {
			return code, err
		}
		logMissing()
		if err := backoff.Wait(m.ctx); err != nil {
			return nil, err
		}
	}
}

// searchCode tries the directory and then each candidate once. An upload of the module ends it early.
func (s *Set) searchCode(m *module, limiter *TransferLimiter) ([]byte, codeState, error) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	s.mutex.Lock()
	m.cancelSearch = cancel
	wasAbsent := m.codeState == codeAbsent
	s.mutex.Unlock()
	if code, found := s.ReadCode(m.hash); found {
		return code, codeStored, nil
	}
	if !wasAbsent {
		s.setCodeState(m, codeRequested)
	}
	state := codeAbsent
	for code, err := range s.config.ListCandidates(ctx, m.hash, limiter) {
		switch {
		case errors.Is(err, errTransferTimeout):
			state = codeRequested
		case err != nil:
			state = max(state, codeUnreachable)
		case s.config.Chain.Hash(protocol.DomainWasm, code) == m.hash:
			if err := s.storeCode(m.hash, code); err != nil {
				return nil, codeRequested, err
			}
			return code, codeStored, nil
		}
	}
	return nil, state, nil
}
