package ledger

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/edbatch"
	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/protocol"
)

// batchSignatureCount ends a batch. With a further commitment's signatures, it stays within the 128 for which package
// edbatch uses its tables. The signers of different runtimes are distinct, so a larger batch would be slower.
const batchSignatureCount = 96

// verification is a task that one goroutine verifies, and for which others may wait.
type verification struct {
	task verificationTask
	hash protocol.Hash
	// err is the verdict once done is closed.
	err  error
	done chan struct{}
}

// verifyTasks returns the verdict on each task. It skips those that it has accepted before, and waits for
// those that another call is verifying: a proposal often arrives together with its last transactions.
func (l *Ledger) verifyTasks(tasks []verificationTask) []error {
	hashes := make([]protocol.Hash, len(tasks))
	for index, task := range tasks {
		hashes[index] = l.hashTask(task)
	}
	awaited, owned := l.claimVerifications(tasks, hashes)
	computeVerdicts(owned)
	l.finishVerifications(owned)
	verdicts := make([]error, len(tasks))
	for index, running := range awaited {
		if running != nil {
			<-running.done
			verdicts[index] = running.err
		}
	}
	return verdicts
}

// verifyTasksSerially is verifyTasks for tasks that a peer has chosen. It uses one core, and claims one batch
// at a time, so a block that shares a task with it waits for one batch at most.
func (l *Ledger) verifyTasksSerially(tasks []verificationTask) (verdicts []error) {
	for len(tasks) > 0 {
		length := findBatchLength(tasks)
		verdicts = append(verdicts, l.verifyTasks(tasks[:length])...)
		tasks = tasks[length:]
	}
	return verdicts
}

// claimVerifications returns each task's verification, or nil for a cached one, and those that the caller must run.
func (l *Ledger) claimVerifications(tasks []verificationTask, hashes []protocol.Hash) (awaited, owned []*verification) {
	l.verificationMutex.Lock()
	defer l.verificationMutex.Unlock()
	awaited = make([]*verification, len(tasks))
	for index, hash := range hashes {
		if _, isCached := l.verificationCache.Get(hash); isCached {
			continue
		}
		if l.verifications[hash] == nil {
			l.verifications[hash] = &verification{task: tasks[index], hash: hash, done: make(chan struct{})}
			owned = append(owned, l.verifications[hash])
		}
		awaited[index] = l.verifications[hash]
	}
	return awaited, owned
}

func (l *Ledger) finishVerifications(owned []*verification) {
	l.verificationMutex.Lock()
	defer l.verificationMutex.Unlock()
	for _, finished := range owned {
		if finished.err == nil {
			l.verificationCache.Add(finished.hash, struct{}{})
		}
		delete(l.verifications, finished.hash)
		close(finished.done)
	}
}

// runVerifications returns the first invalid task. It uses no cache.
func runVerifications(tasks ...verificationTask) (invalidIndex int, err error) {
	pending := make([]*verification, len(tasks))
	for index, task := range tasks {
		pending[index] = &verification{task: task}
	}
	computeVerdicts(pending)
	for index, finished := range pending {
		if finished.err != nil {
			return index, finished.err
		}
	}
	return 0, nil
}

// findBatchLength returns how many of the first tasks form one batch. A proof costs as much as many
// signatures, so it ends its batch.
func findBatchLength[Task interface{ getBatchWeight() int }](tasks []Task) int {
	weight := 0
	for index, task := range tasks {
		weight += task.getBatchWeight()
		if weight >= batchSignatureCount {
			return index + 1
		}
	}
	return len(tasks)
}

func (t verificationTask) getBatchWeight() int {
	if t.verifyProof != nil {
		return batchSignatureCount
	}
	return len(t.keys)
}

func (v *verification) getBatchWeight() int { return v.task.getBatchWeight() }

// computeVerdicts divides pending into batches for all cores.
func computeVerdicts(pending []*verification) {
	var batches errgroup.Group
	batches.SetLimit(goruntime.GetCoreCount())
	for length := findBatchLength(pending); length < len(pending); length = findBatchLength(pending) {
		batch := pending[:length]
		batches.Go(func() error { verifyBatch(batch); return nil })
		pending = pending[length:]
	}
	verifyBatch(pending)
	_ = batches.Wait() // No batch returns an error.
}

// verifyBatch verifies all signatures together, and only then the costlier proofs of the signed tasks.
func verifyBatch(pending []*verification) {
	signatureCount := 0
	for _, next := range pending {
		signatureCount += len(next.task.keys)
	}
	entries := make([]edbatch.Entry, 0, signatureCount)
	for _, next := range pending {
		for index, key := range next.task.keys {
			signature := next.task.signatures[index*protocol.SignatureSize:][:protocol.SignatureSize]
			entries = append(entries, edbatch.Entry{PublicKey: key, Message: next.task.hash[:], Signature: signature})
		}
	}
	valid := edbatch.VerifyEach(entries)
	for _, next := range pending {
		keys := next.task.keys
		if keyIndex := slices.Index(valid[:len(keys)], false); keyIndex >= 0 {
			next.err = fmt.Errorf("invalid signature for public_key=%x", keys[keyIndex])
		} else if next.task.verifyProof != nil {
			next.err = next.task.verifyProof()
		}
		valid = valid[len(keys):]
	}
}
