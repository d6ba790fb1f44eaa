package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/maren-ledger/maren/client"
)

const changesPath = "/v1/runtimes/claims/changes"

var errCaughtUp = errors.New("caught up")

// measureChanges reads the whole runtime as a snapshot, and as the changes of all rounds.
func (b *benchmark) measureChanges() {
	for _, hasSnapshot := range []bool{true, false} {
		for index, countChanges := range []func(bool) int{b.countChangesDirectly, b.countChangesThroughGateway, countChangesThroughCLI} {
			// Each run starts with the account's whole burst.
			time.Sleep(3 * time.Second)
			startTime := time.Now()
			count := countChanges(hasSnapshot)
			elapsed := time.Since(startTime).Seconds()
			fmt.Printf("%s, has_snapshot=%t: rows=%d elapsed=%.3fs rows_per_second=%.0f\n",
				[]string{"Go client", "gateway", "maren changes"}[index], hasSnapshot, count, elapsed, float64(count)/elapsed)
		}
	}
}

func (b *benchmark) countChangesDirectly(hasSnapshot bool) (count int) {
	var cursor client.ChangeCursor
	if !hasSnapshot {
		cursor = b.client.GetChangeCursor("claims", 0)
	}
	err := b.client.FollowChanges(context.Background(), b.key, "claims", cursor, func(batch *client.ChangeBatch) error {
		for _, set := range batch.Sets {
			count += len(set.Changes)
		}
		if batch.CaughtUp {
			return errCaughtUp
		}
		return nil
	})
	if !errors.Is(err, errCaughtUp) {
		panic(err)
	}
	return count
}

// openChangeStream returns server-sent events.
func (b *benchmark) openChangeStream(ctx context.Context, query string) io.Reader {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, b.url+changesPath+"/stream"+query, nil))
	request.Header.Set("Authorization", "Bearer "+b.token)
	response := must(b.httpClient.Do(request))
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	return response.Body
}

func (b *benchmark) countChangesThroughGateway(hasSnapshot bool) (count int) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	query := "?after_round=0"
	if hasSnapshot {
		query = ""
	}
	for lines := bufio.NewReader(b.openChangeStream(ctx, query)); ; {
		line := must(lines.ReadBytes('\n'))
		if count += bytes.Count(line, []byte(`{"key":`)); bytes.HasSuffix(line, []byte(`"caught_up":true}`+"\n")) {
			return count
		}
	}
}

func countChangesThroughCLI(hasSnapshot bool) int {
	command := exec.Command("maren", "changes", "claims")
	if !hasSnapshot {
		command.Args = append(command.Args, "--after-round", "0")
	}
	return bytes.Count(must(command.Output()), []byte(`,"key":`))
}

// measureChangeLag times each round from its own time, and so includes its execution and finalization.
func (b *benchmark) measureChangeLag() {
	must(0, b.depositDirectly())
	round := must(b.client.GetHighestRound(context.Background(), "claims"))
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, "maren", "changes", "claims", "--follow", "--after-round", fmt.Sprint(round))
	output := must(command.StdoutPipe())
	must(0, command.Start())
	var directLags, gatewayLags, commandLags []time.Duration
	var consumers sync.WaitGroup
	consumers.Go(func() { commandLags = readLags(output, `{"type":"cursor"`) })
	consumers.Go(func() { gatewayLags = readLags(b.openChangeStream(ctx, fmt.Sprint("?after_round=", round)), "data: ") })
	consumers.Go(func() {
		err := b.reference.FollowChanges(ctx, b.key, "claims", b.client.GetChangeCursor("claims", round), func(batch *client.ChangeBatch) error {
			for _, set := range batch.Sets {
				directLags = append(directLags, time.Since(set.Time))
			}
			return nil
		})
		if ctx.Err() == nil {
			panic(err)
		}
	})
	b.measureOpenLoop("Go client", b.depositDirectly)
	cancel()
	consumers.Wait()
	_ = command.Wait() // It was killed.
	b.printLatencies("age of a round's changes in the Go client", directLags)
	b.printLatencies("age of a round's changes through the gateway", gatewayLags)
	b.printLatencies("age of a round's changes in maren changes", commandLags)
}

// readLags returns the age of each round in the lines that start with prefix.
func readLags(source io.Reader, prefix string) (lags []time.Duration) {
	for lines := bufio.NewReader(source); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return lags
		}
		if !strings.HasPrefix(line, prefix) {
			continue
		}
		var message struct {
			Time time.Time
			Sets []struct{ Time time.Time }
		}
		must(0, json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &message))
		if !message.Time.IsZero() {
			lags = append(lags, time.Since(message.Time))
		}
		for _, set := range message.Sets {
			lags = append(lags, time.Since(set.Time))
		}
	}
}
