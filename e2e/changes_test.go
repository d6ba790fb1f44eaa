package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
)

const (
	changedRuntime   = "kv-copy"
	importedRowCount = 150
)

// changeLine is a line of "maren changes".
type changeLine struct {
	Type, Key, Cursor string
	Value             json.RawMessage
	Round             uint64
	Complete          bool
}

// changeConsumer applies the lines of "maren changes" at each cursor, and keeps each complete table by its round.
type changeConsumer struct {
	*network
	rows      map[string]string
	position  changeLine
	histories map[uint64]map[string]string
}

func (n *network) newChangeConsumer(rows map[string]string) *changeConsumer {
	return &changeConsumer{network: n, rows: rows, histories: map[uint64]map[string]string{}}
}

// consumeChanges runs the command until it ends, or kills it once isDone holds after a cursor.
func (c *changeConsumer) consumeChanges(isDone func() bool, flags ...string) {
	if c.position.Cursor != "" {
		flags = append(flags, "--cursor", c.position.Cursor)
	}
	output, kill := c.startStreaming(append([]string{"changes", changedRuntime}, flags...)...)
	defer kill()
	output.Buffer(nil, 2*bufio.MaxScanTokenSize)
	var uncommitted []changeLine
	for output.Scan() {
		var line changeLine
		require.NoError(c.t, json.Unmarshal(output.Bytes(), &line))
		if line.Type != "cursor" {
			uncommitted = append(uncommitted, line)
			continue
		}
		for _, change := range uncommitted {
			applyChangeLine(c.rows, change)
		}
		if uncommitted, c.position = nil, line; line.Complete {
			c.histories[line.Round] = maps.Clone(c.rows)
		}
		if isDone() {
			return
		}
	}
	require.NoError(c.t, output.Err())
	require.NotContains(c.t, flags, "--follow", "the command has ended")
}

func applyChangeLine(rows map[string]string, change changeLine) {
	if rows[change.Key] = string(change.Value); change.Type == "delete" {
		delete(rows, change.Key)
	}
}

// requireHistories compares each complete table with the state that the receipts give for its round.
func (c *changeConsumer) requireHistories(initialRows map[string]string, executed []changeLine) {
	require.Contains(c.t, c.histories, executed[len(executed)-1].Round)
	for round, rows := range c.histories {
		expected := maps.Clone(initialRows)
		for _, change := range executed {
			if change.Round <= round {
				applyChangeLine(expected, change)
			}
		}
		require.True(c.t, maps.Equal(expected, rows), "round=%d", round)
	}
}

// importLargeRows starts changedRuntime with a state whose snapshot has five pages.
func (n *network) importLargeRows() map[string]string {
	rows := map[string]string{}
	var lines strings.Builder
	for index := range importedRowCount {
		key := fmt.Sprintf("k%03d", index)
		rows[key] = `"` + strings.Repeat(key, 15_000) + `"`
		fmt.Fprintf(&lines, `{"key":%q,"value":%s}`+"\n", key, rows[key])
	}
	n.writeWorkingFile("rows.jsonl", lines.String())
	n.run("runtime", "import", "rows.jsonl", "--output", "rows.state")
	n.run("runtime", "deploy", "--builtin", "kv", "--name", changedRuntime, "--initial-state", "rows.state")
	return rows
}

// startWriter changes rows on both sides of any snapshot's position, one in each round. stop returns what has executed.
func (n *network) startWriter() (stop func() []changeLine) {
	writer, opened := n.openClient(client.Options{})
	key := opened.GetDefaultAccountKey()
	n.run("role", "grant", changedRuntime, key.Public().String(), "writer")
	running, cancel := context.WithCancel(n.t.Context())
	var executed []changeLine
	var group errgroup.Group
	group.Go(func() error {
		for step := 0; running.Err() == nil; step++ {
			// Every tenth row changes, so the snapshot keeps its size.
			change := changeLine{Type: "put", Key: fmt.Sprintf("k%03d", step*70%importedRowCount), Value: fmt.Append(nil, step)}
			args := fmt.Appendf(nil, `{"key":%q,"value":%s}`, change.Key, change.Value)
			if step%4 == 0 {
				change.Type, args = "delete", fmt.Appendf(nil, `{"key":%q}`, change.Key)
			}
			result, err := writer.ExecuteCall(n.t.Context(), key, client.Call{Runtime: changedRuntime, Method: change.Type, Args: args})
			if err != nil {
				return err
			}
			change.Round = result.Round
			executed = append(executed, change)
		}
		return nil
	})
	return func() []changeLine {
		cancel()
		require.NoError(n.t, group.Wait())
		return executed
	}
}

func TestChangesStayExactWhileHostsAndTheConsumerAreKilled(t *testing.T) {
	t.Parallel()
	const wipedNode = "compute-3"
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+2", "--epoch", "2s")
	initialRows := n.importLargeRows()
	require.Equal(t, importedRowCount, strings.Count(n.run("changes", changedRuntime), `"type":"row"`))
	stopWriter := n.startWriter()

	// Each page of the snapshot comes from another host, and the previous one is dead.
	consumer := n.newChangeConsumer(map[string]string{})
	pageCount := 0
	for ; !consumer.position.Complete; pageCount++ {
		node, startCount := fmt.Sprint("compute-", pageCount%4), len(consumer.rows)
		consumer.consumeChanges(func() bool { return len(consumer.rows) > startCount+importedRowCount/10 || consumer.position.Complete }, "--follow", "--node", node)
		n.run("devnet", "kill", node)
		n.waitForRounds(changedRuntime, 2)
		n.run("devnet", "start", node)
	}
	require.Greater(t, pageCount, 2)

	// One process outlives each of the hosts.
	killCount, lastRound := 0, consumer.position.Round
	consumer.consumeChanges(func() bool {
		if consumer.position.Round >= lastRound+20 {
			node := fmt.Sprint("compute-", killCount)
			n.run("devnet", "kill", node)
			n.run("devnet", "start", node)
			killCount, lastRound = killCount+1, n.getRuntime(changedRuntime).Round
		}
		return killCount == 4
	}, "--follow")
	executed := stopWriter()
	isAtLastWrite := func(c *changeConsumer) func() bool {
		return func() bool { return c.position.Round >= executed[len(executed)-1].Round }
	}
	if !isAtLastWrite(consumer)() {
		consumer.consumeChanges(isAtLastWrite(consumer), "--follow")
	}
	consumer.requireHistories(initialRows, executed)

	// A host that has synced the state has no write log of these rounds, and gets their changes with its backfill.
	n.run("devnet", "wipe", wipedNode)
	n.run("devnet", "start", wipedNode)
	auditor := n.newChangeConsumer(maps.Clone(initialRows))
	auditor.consumeChanges(isAtLastWrite(auditor), "--follow", "--after-round", "0", "--node", wipedNode)
	auditor.requireHistories(initialRows, executed)
	require.Positive(t, n.countLogRecords(wipedNode, "backfill complete"))
}

func TestScopedChangesLastForTheRetention(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--retention", "2s")
	for _, provider := range []string{"north", "south"} {
		n.run("role", "grant", "claims", provider, "provider:"+provider)
		n.run("tx", "claims", "submit", "--account", provider,
			fmt.Sprintf(`{"provider":%q,"claim":"c1","payer":"fund","patient":"p","day":1,"code":"x","amount":5,"note":""}`, provider))
	}
	lines := strings.Split(n.run("changes", "claims", "--account", "north"), "\n")
	require.Len(t, lines, 3)
	require.Contains(t, lines[0], `"key":"claim/north/c1"`)
	require.Contains(t, lines[1], `"key":"service/north/p/1/x"`)
	var scoped changeLine
	require.NoError(t, json.Unmarshal([]byte(lines[2]), &scoped))

	n.run("role", "grant", "claims", "north", "provider:south")
	expiryPattern := regexp.MustCompile(`the cursor has expired.*no longer holds the changes of round=`)
	for _, flags := range [][]string{{"--account", "north", "--cursor", scoped.Cursor}, {"--after-round", "0"}} {
		n.waitUntil("the cursor has expired", func() bool {
			p := n.start(append([]string{"changes", "claims"}, flags...)...)
			if p.wait() == 1 && expiryPattern.Match(p.stderr.Bytes()) {
				return true
			}
			// A host prunes when it starts, and otherwise only once its state is durable.
			n.run("devnet", "restart", "compute-0", "compute-1", "compute-2")
			return false
		})
	}
	require.Equal(t, 4, strings.Count(n.run("changes", "claims", "--account", "north"), `"type":"row"`))
}
