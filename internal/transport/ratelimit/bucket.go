package ratelimit

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/wait"
)

// surchargeFactor multiplies a charge that a bucket's group cannot pay.
const surchargeFactor = 64

// Bucket is a token bucket that may go into debt, because most costs are known only after the work. It
// is safe for concurrent use.
type Bucket struct {
	limiter *rate.Limiter
	// group may be nil.
	group *Bucket
}

// NewBucket returns a full Bucket that holds the tokens of burstSeconds.
func NewBucket(tokensPerSecond, burstSeconds int) *Bucket {
	return &Bucket{limiter: rate.NewLimiter(rate.Limit(tokensPerSecond), tokensPerSecond*burstSeconds)}
}

// NewMember returns a Bucket with half of the rate and size of group. Once the members together have
// emptied the group, each pays a surcharge. More members therefore gain little, and one that needs
// little is still served, which a single shared bucket would not do.
func (b *Bucket) NewMember() *Bucket {
	return &Bucket{limiter: rate.NewLimiter(b.limiter.Limit()/2, b.limiter.Burst()/2), group: b}
}

// Charge takes tokens, whether or not the bucket has them.
func (b *Bucket) Charge(tokens int) {
	now := time.Now()
	if b.group != nil && !b.group.limiter.AllowN(now, tokens) {
		tokens *= surchargeFactor
	}
	for burst := b.limiter.Burst(); tokens > 0; tokens -= burst {
		b.limiter.ReserveN(now, min(tokens, burst))
	}
}

// TakeToken charges one token if the bucket has it.
func (b *Bucket) TakeToken() (isTaken bool) {
	if b.limiter.Tokens() < 1 {
		return false
	}
	b.Charge(1)
	return true
}

// GetTokens returns the available tokens, which are negative in debt, and the size of the bucket.
func (b *Bucket) GetTokens() (available float64, size int) {
	return b.limiter.Tokens(), b.limiter.Burst()
}

// IsInDebt reports whether Wait would block.
func (b *Bucket) IsInDebt() bool { return b.limiter.Tokens() < 0 }

// Wait returns once the bucket is not in debt, or with the error of ctx.
func (b *Bucket) Wait(ctx context.Context) error {
	// A shorter sleep would cost more than the work that it permits.
	const minDelay = time.Millisecond
	for tokens := b.limiter.Tokens(); tokens < 0; tokens = b.limiter.Tokens() {
		delay := time.Duration(-tokens / float64(b.limiter.Limit()) * float64(time.Second))
		if err := wait.Sleep(ctx, max(delay, minDelay)); err != nil {
			return err
		}
	}
	return nil
}

// An owner that is evicted from a Table starts again with a full budget.
const maxTableEntries = 16384

// Table holds a budget for each of the latest owners. It is safe for concurrent use.
type Table[Owner comparable, Value any] struct {
	create func(Owner) Value
	values *lru.Cache[Owner, Value]
}

// NewTable returns a Table that calls create for an unknown owner.
func NewTable[Owner comparable, Value any](create func(Owner) Value) *Table[Owner, Value] {
	values, _ := lru.New[Owner, Value](maxTableEntries) // The size is positive.
	return &Table[Owner, Value]{create: create, values: values}
}

// Get returns the budget of owner.
func (t *Table[Owner, Value]) Get(owner Owner) Value {
	if value, found := t.values.Get(owner); found {
		return value
	}
	created := t.create(owner)
	if value, found, _ := t.values.PeekOrAdd(owner, created); found {
		return value
	}
	return created
}

// Find returns the budget of owner, if it has one.
func (t *Table[Owner, Value]) Find(owner Owner) (value Value, found bool) {
	return t.values.Peek(owner)
}
