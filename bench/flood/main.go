// Command flood measures how far one member or one account can slow the others down. It floods the
// runtime kv of the devnet in $MAREN_HOME, which must run on this machine and have a host without a seat:
//
//	maren devnet up --detach --epoch 1h
//	go run ./bench/flood
//
// The devnet keeps the nodes that the member registers, so discard it afterwards.
package main

import (
	"context"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const runtimeName = "kv"

var (
	selected    = flag.String("run", "commitments,member,transactions,repetitions,queries", "floods to run")
	duration    = flag.Duration("duration", 15*time.Second, "length of each measurement")
	repeatCount = flag.Int("repeats", 3, "pairs of measurements, without and with each flood")
	honestRate  = flag.Int("rate", 200, "transactions per second of the honest account")
)

type benchmark struct {
	home     *home.Home
	chain    *protocol.Chain
	client   *client.Client
	registry *protocol.Registry
	// targets are the hosts with a seat, and operator is that of a host without one.
	targets  []*pb.NodeRegistration
	operator string
	// accountKey and nodeKeys belong to the floods.
	accountKey *protocol.PrivateKey
	nodeKeys   []*protocol.PrivateKey
	// newestRound is that of a recent receipt.
	newestRound atomic.Uint64
}

func main() {
	flag.Parse()
	b := openBenchmark()
	defer b.client.Close()
	floods := map[string]func(context.Context, *sync.WaitGroup){
		"commitments": b.sendInvalidCommitments, "member": b.sendAllPeerMessages,
		"transactions": b.sendLargestTransactions, "repetitions": b.sendRepetitions, "queries": b.sendQueries,
	}
	for name := range strings.SplitSeq(*selected, ",") {
		startFlood := floods[name]
		if startFlood == nil {
			panic("unknown flood " + name)
		}
		for range *repeatCount {
			fmt.Printf("%-12s quiet   %s\n", name, b.measureHonestLoad())
			ctx, stopFlood := context.WithCancel(context.Background())
			var senders sync.WaitGroup
			startFlood(ctx, &senders)
			fmt.Printf("%-12s flooded %s\n", name, b.measureHonestLoad())
			stopFlood()
			senders.Wait()
			time.Sleep(protocol.RateBurstSeconds * time.Second / 2)
		}
	}
}

func openBenchmark() *benchmark {
	opened := must(home.Open(must(home.ResolvePath(""))))
	b := &benchmark{
		home: opened, chain: protocol.NewChain(opened.Genesis.ChainId),
		registry: must(protocol.NewGenesisRegistry(opened.Genesis)), accountKey: protocol.GeneratePrivateKey(),
	}
	for name, node := range b.registry.Nodes {
		if address, err := netip.ParseAddrPort(node.Registration.Address); err != nil || !address.Addr().IsLoopback() {
			panic("node=" + name + " is not on a loopback address")
		}
	}
	b.client = must(client.New(opened.Genesis, client.Options{}))
	runtime := b.getRuntimeStatus()
	b.client.Close()
	b.client = must(client.New(opened.Genesis, client.Options{Node: runtime.Proposer}))
	for _, name := range runtime.Nodes {
		registration := b.registry.Nodes[name].Registration
		if slices.Contains(runtime.Primary, name) || slices.Contains(runtime.Backup, name) {
			b.targets = append(b.targets, registration)
		} else {
			b.operator = registration.Operator
		}
	}
	grant := client.NewGrantCall(runtimeName, b.accountKey.Public(), "writer")
	must(b.client.ExecuteCall(context.Background(), opened.GetDefaultAccountKey(), grant))
	return b
}

func (b *benchmark) getRuntimeStatus() client.RuntimeStatus {
	runtimes := must(b.client.GetStatus(context.Background())).Runtimes
	return runtimes[slices.IndexFunc(runtimes, func(runtime client.RuntimeStatus) bool { return runtime.Name == runtimeName })]
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
