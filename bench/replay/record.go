//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/internal/execution"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	runtimeName = "claims"
	startUnixMs = 1_800_000_000_000
	lifetimeMs  = 90_000
	// keyInterval gives the share of transactions with an idempotency key in the reference load.
	keyInterval = 4
)

// recorder executes unsigned transactions as a voter does, at the times that the rate gives.
type recorder struct {
	rate, seconds, roundSize int
	hasPermanentKeys         bool

	account          *protocol.PrivateKey
	traffic          *fixture.ClaimsTraffic
	descriptor       *pb.RuntimeDescriptor
	engine           *execution.Engine
	parent           *pb.RoundHeader
	transactionCount int
}

func newRecordCommand(state *fixture.Claims) *cobra.Command {
	r := &recorder{account: protocol.NewPrivateKey(sha256.Sum256(nil))}
	command := &cobra.Command{
		Use: "record DIRECTORY ROUNDS_FILE", Args: cobra.ExactArgs(2),
		Short: "Execute claims on the store in DIRECTORY, and save each round's write log and root",
	}
	command.Flags().IntVar(&r.rate, "rate", 46_000, "transactions per second of the trace")
	command.Flags().IntVar(&r.seconds, "seconds", 300, "duration of the trace")
	command.Flags().IntVar(&r.roundSize, "round-size", 2048, "transactions in a round")
	command.Flags().BoolVar(&r.hasPermanentKeys, "permanent-keys", false, "use permanent idempotency keys instead of timed ones")
	isUniform := command.Flags().Bool("uniform", false, "work on any claim and patient instead of the latest and busiest")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		r.traffic = state.NewTraffic(1, *isUniform)
		r.descriptor = &pb.RuntimeDescriptor{
			Name: runtimeName, Code: &pb.RuntimeDescriptor_Builtin{Builtin: runtimeName}, Admins: [][]byte{r.account.PublicBytes()},
			MaxBatchTransactions: protocol.MaxBatchTransactions, MaxBatchBytes: protocol.MaxBatchBytes,
		}
		protocol.SetLatestVersions(r.descriptor)
		if r.engine, err = execution.Load(chain, r.descriptor); err != nil {
			return err
		}
		output, err := os.Create(arguments[1])
		if err != nil {
			return err
		}
		return errors.Join(r.recordRounds(command.Context(), arguments[0], output), output.Close())
	}
	return command
}

func (r *recorder) recordRounds(ctx context.Context, directory string, output *os.File) (err error) {
	state, err := openState(directory, cacheMiB<<20)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.close()) }()
	usage := newMeter(r.rate * r.seconds / 10)
	for transactions := r.buildGrants(); r.transactionCount < r.rate*r.seconds; transactions = r.drawTransactions() {
		proposal := &pb.Proposal{
			Input: &pb.RoundInput{Round: r.parent.GetInput().GetRound() + 1, TimeUnixMs: r.getUnixMs()},
			Batch: protocol.EncodeBatch(make([]byte, protocol.HashSize), transactions),
		}
		if transactions, err = chain.DecodeBatch(r.descriptor, proposal.Batch); err != nil {
			return err
		}
		effects, err := r.engine.ExecuteRound(ctx, state.tip, r.parent, proposal, transactions)
		if err != nil {
			return err
		}
		if len(effects.Outcomes) != len(transactions) {
			return fmt.Errorf("outcome_count=%d, expected %d", len(effects.Outcomes), len(transactions))
		}
		version, err := state.tip.apply(effects.WriteLog)
		if err != nil {
			return err
		}
		data := effects.BuildRoundData(version.Root())
		r.parent = data.Header
		header := roundHeader{StateRoot: version.Root(), TransactionCount: uint32(len(transactions))}
		if err := errors.Join(state.advanceTip(version, len(data.WriteLog)), writeRound(output, header, data.WriteLog)); err != nil {
			return err
		}
		usage.addRound(len(transactions), 0)
	}
	usage.printTotal()
	return nil
}

func (r *recorder) getUnixMs() int64 {
	return startUnixMs + int64(r.transactionCount)*1000/int64(r.rate)
}

func (r *recorder) buildGrants() (transactions []*protocol.Transaction) {
	for member := range uint64(fixture.MemberCount) {
		for _, role := range []string{"provider:", "payer:"} {
			args := fmt.Appendf(nil, `{"role":%q}`, role+fixture.FormatMember(member))
			transactions = append(transactions, r.buildTransaction("grant_role", args, r.account.PublicBytes()))
		}
	}
	return transactions
}

func (r *recorder) drawTransactions() []*protocol.Transaction {
	transactions := make([]*protocol.Transaction, r.roundSize)
	for index := range transactions {
		method, args := r.traffic.DrawCall()
		transactions[index] = r.buildTransaction(method, args, nil)
	}
	return transactions
}

func (r *recorder) buildTransaction(method string, args, target []byte) *protocol.Transaction {
	random := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(r.transactionCount)))
	body := &pb.TransactionBody{
		Runtime: runtimeName, Account: r.account.PublicBytes(), Method: method, Args: args, Target: target,
		Nonce: random[:protocol.NonceSize], ExpiryUnixMs: r.getUnixMs() + lifetimeMs,
	}
	if r.transactionCount%keyInterval == 0 {
		keyHash := sha256.Sum256(random[:])
		body.IdempotencyKey = &pb.IdempotencyKey{KeyHash: keyHash[:], CallHash: random[:], FirstAttemptUnixMs: r.getUnixMs(), IsTimed: !r.hasPermanentKeys}
	}
	r.transactionCount++
	return &protocol.Transaction{Signed: &pb.Signed{Body: protocol.Marshal(body), Signature: make([]byte, protocol.SignatureSize)}}
}
