package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"time"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/timeline"
)

const (
	debugTimeout = time.Minute
	maxLogBytes  = 64 << 10
	// maxSavedWarnings applies to each node and message.
	maxSavedWarnings = 3
)

var (
	panicPattern   = regexp.MustCompile(`(?m)^(panic|fatal error): `)
	warningPattern = regexp.MustCompile(`.*level=(?:WARN|ERROR) msg=("[^"]*"|\S+).*`)
)

// nodeHealth is a node's condition after a run.
type nodeHealth struct {
	Name                   string
	IsRunning, HasPanicked bool
	// UnreadyCause is empty if the node is ready.
	UnreadyCause string
	// WarningCounts counts the node's warnings and errors by message.
	WarningCounts map[string]int
}

// inspectNode records a node's health and timeline, and its log unless it is ready.
func (record *machineRecord) inspectNode(ctx context.Context, node devnet.Node) error {
	output, err := os.ReadFile(node.GetLogPath())
	if err != nil {
		return err
	}
	health := nodeHealth{Name: node.Name, WarningCounts: map[string]int{}}
	if health.IsRunning, err = node.IsRunning(); err != nil {
		return err
	}
	for _, match := range warningPattern.FindAllSubmatch(output, -1) {
		message := string(match[1])
		if health.WarningCounts[message]++; health.WarningCounts[message] <= maxSavedWarnings {
			name := record.Machine + ".warnings"
			record.Files[name] = fmt.Appendf(record.Files[name], "%s %s\n", node.Name, match[0])
		}
	}
	logStart := max(0, len(output)-maxLogBytes)
	if location := panicPattern.FindIndex(output); location != nil {
		health.HasPanicked, logStart = true, max(0, location[0]-maxLogBytes/2)
	}
	if _, err := readDebugPage(ctx, node, "/readyz"); err != nil {
		health.UnreadyCause = err.Error()
		record.Files[node.Name+".log"] = output[logStart:min(len(output), logStart+maxLogBytes)]
	}
	record.Nodes = append(record.Nodes, health)
	if !health.IsRunning {
		return nil
	}
	config, err := nodedir.ReadConfig(node.Path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, debugTimeout)
	defer cancel()
	snapshot, err := timeline.LoadSnapshot(ctx, config.DebugAddress)
	if err != nil {
		return fmt.Errorf("node=%s: %w", node.Name, err)
	}
	shiftTimeline(snapshot, record.Clock.Offset)
	record.Timelines = append(record.Timelines, snapshot)
	return nil
}

// readDebugPage returns the body as an error unless the status is 200.
func readDebugPage(ctx context.Context, node devnet.Node, path string) ([]byte, error) {
	config, err := nodedir.ReadConfig(node.Path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, debugTimeout)
	defer cancel()
	response, err := sendGet(ctx, config.DebugAddress, path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s", bytes.TrimSpace(body))
	}
	return body, err
}
