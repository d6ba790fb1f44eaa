package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

type node struct {
	role, name, debugAddress string
	pid                      int
}

// selectNodes returns one node of each role that the runtime has.
func selectNodes(opened *home.Home, status client.RuntimeStatus) (nodes []node) {
	for _, host := range must(must(devnet.Open(opened.Path)).SelectNodes(status.Nodes)) {
		role := "other"
		if host.Name == status.Proposer {
			role = "proposer"
		} else if slices.Contains(status.Primary, host.Name) {
			role = "voter"
		}
		if !slices.ContainsFunc(nodes, func(n node) bool { return n.role == role }) {
			debugAddress := must(nodedir.ReadConfig(host.Path)).DebugAddress
			nodes = append(nodes, node{role: role, name: host.Name, debugAddress: debugAddress, pid: must(host.FindPID())})
		}
	}
	return nodes
}

// readCPUTimes includes each node's WebAssembly guest.
func readCPUTimes(nodes []node) []time.Duration {
	times := make([]time.Duration, len(nodes))
	for _, process := range must(procfs.AllProcs()) {
		stat, err := process.Stat()
		index := slices.IndexFunc(nodes, func(n node) bool { return n.pid == stat.PID || n.pid == stat.PPID })
		if err == nil && index >= 0 {
			times[index] += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return times
}

func startProfiles(nodes []node) (waitForProfiles func()) {
	var downloads sync.WaitGroup
	if *profileDirectory == "" {
		return downloads.Wait
	}
	for _, profiled := range nodes {
		downloads.Go(func() {
			response := must(http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", profiled.debugAddress, duration.Seconds())))
			profile := must(io.ReadAll(response.Body))
			must(0, response.Body.Close())
			must(0, os.WriteFile(filepath.Join(*profileDirectory, profiled.role+".pprof"), profile, 0o600))
		})
	}
	return downloads.Wait
}
