package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/transport"
)

// separateClient stands for one program, which sends the timed requests of some accounts.
type separateClient struct {
	sender
	client *client.Client
	// runtimes are those to which the client connects before its first request.
	runtimes []string
}

// clientSet holds this process's share of Options.ClientCount. One goroutine calls its methods.
type clientSet struct {
	*run
	// ctx bounds the reads that connect the clients.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// indexesByAccount is indexed like the header's accounts.
	indexesByAccount []int
	// replacements take over at Options.ReconnectAt. A client connects only on its first use.
	current, replacements []*separateClient
}

// assignClients returns each account's index among clientCount clients, which must not exceed the accounts. The accounts
// that have roles in the same runtimes take turns on their share of the clients, so a client uses as few runtimes as a member does.
func assignClients(accounts []trace.Account, clientCount int) []int {
	groups := map[string][]int{}
	for index, account := range accounts {
		runtimes := strings.Join(slices.Sorted(maps.Keys(account.Roles)), " ")
		groups[runtimes] = append(groups[runtimes], index)
	}
	indexes := make([]int, len(accounts))
	assignedCount := 0
	for _, runtimes := range slices.Sorted(maps.Keys(groups)) {
		first := assignedCount * clientCount / len(accounts)
		assignedCount += len(groups[runtimes])
		count := max(1, assignedCount*clientCount/len(accounts)-first)
		for offset, accountIndex := range groups[runtimes] {
			indexes[accountIndex] = first + offset%count
		}
	}
	return indexes
}

// startClients returns a set that the caller must close, also with an error, unless it is nil.
func (r *run) startClients(ctx context.Context, ramp *connectionRamp) (*clientSet, error) {
	process, accounts := r.getProcess(), r.header.Accounts
	count := (r.ClientCount + process.Count - 1 - process.Index) / process.Count
	if count > len(accounts) {
		return nil, fmt.Errorf("clients=%d gives this process client_count=%d, but the trace has account_count=%d", r.ClientCount, count, len(accounts))
	}
	set := &clientSet{run: r, indexesByAccount: assignClients(accounts, count)}
	set.ctx, set.cancel = context.WithCancel(ctx)
	runtimes := make([][]string, count)
	// A group that is too small for a client of its own shares one, and does not decide its runtimes.
	for accountIndex, index := range set.indexesByAccount {
		if own := r.listRuntimes(accounts[accountIndex]); len(own) > 0 && (runtimes[index] == nil || len(own) < len(runtimes[index])) {
			runtimes[index] = own
		}
	}
	for index := range count {
		if err := ramp.waitForTurn(ctx); err != nil {
			return set, err
		}
		added, err := set.newClient(1+index, runtimes[index])
		if err != nil {
			return set, err
		}
		set.current = append(set.current, added)
		set.tasks.Go(func() {
			if set.connectClient(added) {
				ramp.connectedCount.Add(1)
			}
		})
		if r.ReconnectAt > 0 {
			replacement, err := set.newClient(1+count+index, runtimes[index])
			if err != nil {
				return set, err
			}
			replacement.isReconnected = true
			set.replacements = append(set.replacements, replacement)
		}
	}
	return set, nil
}

// listRuntimes returns the runtimes of the shard in which account has roles.
func (r *run) listRuntimes(account trace.Account) (names []string) {
	for index, runtime := range r.header.Runtimes {
		if r.Shard.HasRuntime(index) && len(account.Roles[runtime.Name]) > 0 {
			names = append(names, runtime.Name)
		}
	}
	return names
}

func (s *clientSet) newClient(id int, runtimes []string) (*separateClient, error) {
	target, err := s.NewClient()
	if err != nil {
		return nil, err
	}
	return &separateClient{sender: sender{run: s.run, target: target, clientID: uint32(id)}, client: target, runtimes: runtimes}, nil
}

// connectClient reads from each of the client's runtimes until it has an answer, or the client is closed.
func (s *clientSet) connectClient(c *separateClient) (isConnected bool) {
	for _, runtime := range c.runtimes {
		for backoff := (transport.Backoff{}); ; {
			_, err := c.client.ReadKey(s.ctx, s.adminKey, client.KeyQuery{Runtime: runtime, Key: "absent"})
			if err == nil {
				break
			}
			if errors.Is(err, client.ErrClosed) || backoff.Wait(s.ctx) != nil {
				return false
			}
		}
	}
	return true
}

// selectSender takes the timed requests in order. The first one from Options.ReconnectAt on replaces all clients.
func (s *clientSet) selectSender(request *trace.Request) *sender {
	if s.replacements != nil && request.AtUs >= s.ReconnectAt.Microseconds() {
		s.retireClients(s.current)
		s.current, s.replacements = s.replacements, nil
		for _, c := range s.current {
			s.tasks.Go(func() { s.connectClient(c) })
		}
	}
	return &s.current[s.indexesByAccount[request.AccountIndex]].sender
}

// retireClients closes each client once its requests have ended, so that no outcome becomes unknown.
func (s *clientSet) retireClients(clients []*separateClient) {
	for _, c := range clients {
		s.tasks.Go(func() {
			c.outstanding.Wait()
			c.client.Close()
		})
	}
}

func (s *clientSet) close() {
	s.cancel()
	s.retireClients(slices.Concat(s.current, s.replacements))
	s.tasks.Wait()
}
