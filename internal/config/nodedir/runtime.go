package nodedir

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The databases in a RuntimeDirectory.
const (
	logName   = "rounds"
	stateName = "state"
	// nextStateName is the state that a checkpoint sync or a restore is building.
	nextStateName = "state.next"
	// uploadedStateName is an initial state that is being uploaded.
	uploadedStateName = "state.upload"
	// replacedStateName exists only during InstallNextState.
	replacedStateName = "state.replaced"
	// incompleteName is a database that is being created or deleted.
	incompleteName = "incomplete"
	damagedSuffix  = ".damaged"
)

// RuntimeDirectory holds the databases of one runtime. Each change of it is a sequence of durable
// renames, so that a power loss leaves every database whole, and no state is deleted before its
// replacement is complete. A method requires the databases that it moves or deletes to be closed.
// Calls must not overlap.
type RuntimeDirectory struct {
	FS   vfs.FS
	Path string
}

// GetRuntimeDirectory returns the directory of a runtime, which may not exist yet.
func (d *Directory) GetRuntimeDirectory(runtime string) RuntimeDirectory {
	return RuntimeDirectory{FS: cmp.Or(d.RuntimeFS, vfs.Default), Path: filepath.Join(d.DataPath, "runtimes", runtime)}
}

// GetLogPath returns the directory of the round log.
func (d RuntimeDirectory) GetLogPath() string { return d.getPath(logName) }

// GetArchivePath returns the directory that describes the runtime's objects in an archive store.
func (d RuntimeDirectory) GetArchivePath() string { return d.getPath("archive") }

// GetStatePath returns the directory of the state.
func (d RuntimeDirectory) GetStatePath() string { return d.getPath(stateName) }

// GetDamagedStatePath returns the directory to which QuarantineState renames the state.
func (d RuntimeDirectory) GetDamagedStatePath() string { return d.getPath(stateName + damagedSuffix) }

// GetNextStatePath returns the directory in which a replacement of the state is built.
func (d RuntimeDirectory) GetNextStatePath() string { return d.getPath(nextStateName) }

// GetUploadedStatePath returns the directory that receives the upload of an initial state.
func (d RuntimeDirectory) GetUploadedStatePath() string { return d.getPath(uploadedStateName) }

// GetHaltRecordPath returns the file that exists once a round has halted the runtime on this node.
func (d RuntimeDirectory) GetHaltRecordPath() string { return d.getPath("halted") }

// CompleteChanges completes a change that a crash has interrupted. It must precede every other use.
func (d RuntimeDirectory) CompleteChanges() error {
	if err := d.FS.RemoveAll(d.getPath(incompleteName)); err != nil {
		return err
	}
	if isInstalling, err := d.hasDatabase(replacedStateName); err != nil || !isInstalling {
		return err
	}
	if err := d.moveDatabase(nextStateName, stateName); err != nil {
		return err
	}
	return d.deleteDatabase(replacedStateName)
}

// CreateNextState makes the database that create writes the next state, unless there already is one.
func (d RuntimeDirectory) CreateNextState(create func(path string) error) error {
	if found, err := d.hasDatabase(nextStateName); err != nil || found {
		return err
	}
	if err := create(d.getPath(incompleteName)); err != nil {
		return err
	}
	return d.moveDatabase(incompleteName, nextStateName)
}

// InstallNextState replaces the state, if there is one, with the next state, which must be complete
// and durable.
func (d RuntimeDirectory) InstallNextState() error {
	if _, err := d.FS.Stat(d.GetNextStatePath()); err != nil {
		return err
	}
	if err := d.moveDatabase(stateName, replacedStateName); err != nil {
		return err
	}
	if err := d.moveDatabase(nextStateName, stateName); err != nil {
		return err
	}
	return d.deleteDatabase(replacedStateName)
}

// DemoteState makes a state that holds an incomplete restore the next state.
func (d RuntimeDirectory) DemoteState() error {
	if err := d.DeleteNextState(); err != nil {
		return err
	}
	return d.moveDatabase(stateName, nextStateName)
}

// PromoteUploadedState makes a complete upload the next state.
func (d RuntimeDirectory) PromoteUploadedState() error {
	if err := d.DeleteNextState(); err != nil {
		return err
	}
	return d.moveDatabase(uploadedStateName, nextStateName)
}

// DeleteUploadedState deletes an upload, if there is one.
func (d RuntimeDirectory) DeleteUploadedState() error { return d.deleteDatabase(uploadedStateName) }

// DeleteNextState deletes the next state, if there is one.
func (d RuntimeDirectory) DeleteNextState() error { return d.deleteDatabase(nextStateName) }

// QuarantineState renames a damaged state, which stays until DeleteObsoleteCopies. It deletes the
// next state, which may share the damaged file.
func (d RuntimeDirectory) QuarantineState() error {
	if err := d.DeleteNextState(); err != nil {
		return err
	}
	return d.quarantineDatabase(stateName)
}

// QuarantineLog renames a damaged round log, and deletes the next state, whose write logs are in it.
// Every damaged log stays until DeleteDamagedLogs, since each can hold the only copy of a receipt.
func (d RuntimeDirectory) QuarantineLog() error {
	if err := d.DeleteNextState(); err != nil {
		return err
	}
	for index := 1; ; index++ {
		name := logName + damagedSuffix
		if index > 1 {
			name += "." + strconv.Itoa(index)
		}
		if found, err := d.hasDatabase(name); err != nil {
			return err
		} else if !found {
			return d.moveDatabase(logName, name)
		}
	}
}

// ListDamagedLogs returns the directories of the quarantined round logs. It may overlap other calls.
func (d RuntimeDirectory) ListDamagedLogs() (paths []string, err error) {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if strings.HasPrefix(name, logName+damagedSuffix) {
			paths = append(paths, d.getPath(name))
		}
	}
	return paths, err
}

// DeleteDamagedLogs deletes the quarantined round logs. The log must hold every round within the retention.
func (d RuntimeDirectory) DeleteDamagedLogs() error {
	paths, err := d.ListDamagedLogs()
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := d.deleteDatabase(d.FS.PathBase(path)); err != nil {
			return err
		}
	}
	return nil
}

// DeleteObsoleteCopies deletes the quarantined state and the next state. The state must have
// reached the verified tip.
func (d RuntimeDirectory) DeleteObsoleteCopies() error {
	for _, name := range []string{nextStateName, uploadedStateName, stateName + damagedSuffix} {
		if err := d.deleteDatabase(name); err != nil {
			return err
		}
	}
	return nil
}

func (d RuntimeDirectory) quarantineDatabase(name string) error {
	hasEarlierCopy, err := d.hasDatabase(name + damagedSuffix)
	if err != nil {
		return err
	}
	// The earlier copy is the one that its successor has not replaced yet.
	if hasEarlierCopy {
		return d.deleteDatabase(name)
	}
	return d.moveDatabase(name, name+damagedSuffix)
}

func (d RuntimeDirectory) deleteDatabase(name string) error {
	if err := d.moveDatabase(name, incompleteName); err != nil {
		return err
	}
	return d.FS.RemoveAll(d.getPath(incompleteName))
}

// moveDatabase durably renames a database, if it exists.
func (d RuntimeDirectory) moveDatabase(oldName, newName string) error {
	if found, err := d.hasDatabase(oldName); err != nil || !found {
		return err
	}
	if err := d.FS.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	parent, err := d.FS.OpenDir(d.Path)
	if err != nil {
		return err
	}
	err = parent.Sync()
	return errors.Join(err, parent.Close())
}

func (d RuntimeDirectory) hasDatabase(name string) (bool, error) {
	_, err := d.FS.Stat(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d RuntimeDirectory) getPath(name string) string { return d.FS.PathJoin(d.Path, name) }
