package modules

import (
	"errors"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// ReadCode returns a module, and repairs its file if it runs. Any other unreadable or damaged file counts as absent.
func (s *Set) ReadCode(hash protocol.Hash) (code []byte, found bool) {
	if code, found = s.readCodeFile(hash); found {
		return code, true
	}
	for _, m := range s.listRunningModules() {
		if m.hash == hash {
			// repairCodeFile logs its error, and the copy in memory is intact.
			_ = s.repairCodeFile(m)
			return m.code, true
		}
	}
	return nil, false
}

// RepairCode verifies the files of the running modules, and rewrites the damaged ones from memory.
func (s *Set) RepairCode() (err error) {
	for _, m := range s.listRunningModules() {
		err = errors.Join(err, s.repairCodeFile(m))
	}
	return err
}

// isCodeInForceDamaged requires the mutex.
func (s *Set) isCodeInForceDamaged() bool {
	return slices.ContainsFunc(s.inForce, func(m *module) bool { return m.isFileDamaged.Load() })
}

func (s *Set) listRunningModules() []*module {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.modules), func(m *module) bool { return !isClosed(m.compiled) })
}

func (s *Set) repairCodeFile(m *module) error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	// The file of an unloaded module may have been pruned.
	if _, found := s.readCodeFile(m.hash); found || m.ctx.Err() != nil {
		m.isFileDamaged.Store(false)
		return nil
	}
	err := s.writeCode(m.hash, m.code)
	m.isFileDamaged.Store(err != nil)
	s.config.Logger.Error("storage is damaged; rewriting the module from memory", "path", s.getCodePath(m.hash), "write_error", err)
	if s.config.RecordDamage != nil {
		s.config.RecordDamage()
	}
	return err
}
