package api

import (
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// requestOverheadBytes covers a decoded request and its response, apart from their byte strings.
const requestOverheadBytes = 512

// outbox queues the responses to one client. Adding one never blocks, so a client that does not
// read delays nobody else. Instead, the node stops working on its requests while the outbox is full.
type outbox struct {
	// chargeBytes reports the memory held for the client, who is disconnected if the node runs short.
	chargeBytes func(sizeBytes int)
	caller      caller

	mutex sync.Mutex
	// changed signals a change of any of the following fields.
	changed sync.Cond
	queue   []queuedResponse
	// resultBytes is the size of the queued pages, the only responses that are not small
	// or shared with other clients.
	resultBytes int
	// queuedBytes is the charge for the queue, and takenBytes for the responses that are being sent.
	queuedBytes, takenBytes int
	// requestCount counts the requests whose response has not been taken.
	requestCount      int
	runningQueryCount int
	// verifiedHashes holds Response.verified_header_hash by request ID, until that response is taken.
	verifiedHashes map[uint64]protocol.Hash
	// inputEnded means that no more requests arrive, and closed that the client has gone.
	inputEnded, closed bool
}

type queuedResponse struct {
	runtime  string
	response *pb.Response
}

func newOutbox(chargeBytes func(sizeBytes int)) *outbox {
	o := &outbox{chargeBytes: chargeBytes}
	o.changed.L = &o.mutex
	return o
}

// updateWhen waits for condition, applies change, and reports false if the outbox closed instead.
func (o *outbox) updateWhen(condition func() bool, change func()) (updated bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for !o.closed && !condition() {
		o.changed.Wait()
	}
	if o.closed {
		return false
	}
	change()
	o.changed.Broadcast()
	return true
}

func (o *outbox) update(change func()) { o.updateWhen(func() bool { return true }, change) }

// reserveResponses waits until count more requests may be unanswered.
func (o *outbox) reserveResponses(count int) (reserved bool) {
	o.chargeBytes(count * requestOverheadBytes)
	return o.updateWhen(func() bool { return o.requestCount+count <= protocol.MaxSessionRequests }, func() { o.requestCount += count })
}

// runThrottled runs a query once its result will have room.
func (o *outbox) runThrottled(runQuery func()) {
	if o.updateWhen(o.hasRoom, func() { o.runningQueryCount++ }) {
		runQuery()
		o.update(func() { o.runningQueryCount-- })
	}
}

// hasRoom requires the mutex.
func (o *outbox) hasRoom() bool {
	return o.resultBytes+o.runningQueryCount*protocol.MaxPageBytes < protocol.MaxClientMessageBytes
}

// countRequests returns the number of unanswered requests.
func (o *outbox) countRequests() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.requestCount
}

// isReady reports whether the client is still there, and a query could run at once.
func (o *outbox) isReady() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.closed && o.hasRoom()
}

func (o *outbox) addResponses(runtime string, responses ...*pb.Response) {
	added := make([]queuedResponse, len(responses))
	var resultBytes, contentBytes int
	for index, response := range responses {
		sizeBytes := len(response.GetOutcome().GetOutcome())
		if sizeBytes == 0 {
			sizeBytes = proto.Size(response.GetRead()) + proto.Size(response.GetOutcomes()) + proto.Size(response.GetAttested()) +
				proto.Size(response.GetChanges())
			resultBytes += sizeBytes
		}
		contentBytes += sizeBytes
		added[index] = queuedResponse{runtime, response}
	}
	o.chargeBytes(contentBytes)
	o.update(func() {
		o.queuedBytes += len(responses)*requestOverheadBytes + contentBytes
		o.queue = append(o.queue, added...)
		o.resultBytes += resultBytes
	})
}

// takeResponses waits for responses. It returns none once no more can come. Only one goroutine
// calls it, each time after it has sent the previous responses.
func (o *outbox) takeResponses() (responses []queuedResponse) {
	o.chargeBytes(-o.takenBytes)
	o.updateWhen(func() bool { return len(o.queue) > 0 || o.inputEnded && o.requestCount == 0 }, func() {
		responses = o.queue
		o.queue = nil
		o.resultBytes = 0
		o.takenBytes = o.queuedBytes
		o.queuedBytes = 0
		o.requestCount -= len(responses)
		o.attachVerifiedHashes(responses)
	})
	return responses
}

func (o *outbox) endInput() { o.update(func() { o.inputEnded = true }) }

func (o *outbox) close() {
	o.update(func() {
		o.closed = true
		o.queue = nil
	})
}
