package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// httpCaller is one program with its own connection to the gateway.
type httpCaller struct {
	connection net.Conn
	reader     *bufio.Reader
}

func (c *httpCaller) sendRequest(request *http.Request) (*http.Response, error) {
	if c.connection == nil {
		connection, err := net.Dial("tcp", request.URL.Host)
		if err != nil {
			return nil, err
		}
		c.connection, c.reader = connection, bufio.NewReaderSize(connection, 1024)
	}
	if err := request.Write(c.connection); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, request)
}

func (c *httpCaller) disconnect() {
	if c.connection != nil {
		_ = c.connection.Close() // The gateway may have closed it first.
		c.connection = nil
	}
}

// outageDuration is the time between the gateway's SIGKILL and its restart.
const outageDuration = 3 * time.Second

// measureConnections spreads the open-loop calls over many connections. With hasOutage, it kills the gateway after a
// third of them. Each caller then repeats its request every 500 ms, so all overdue ones reconnect at once.
func (b *benchmark) measureConnections(directory string, hasOutage bool) {
	directory = filepath.Join(directory, fmt.Sprint("connections-", hasOutage))
	server := b.startGateway(directory)
	url, latencies, startTime := b.url, make([]time.Duration, *bulkCount), time.Now()
	getDueTime := func(index int) time.Time {
		return startTime.Add(time.Duration(index) * time.Second / time.Duration(*openLoopRate))
	}
	var callers sync.WaitGroup
	for callerIndex := range *connectionCount {
		callers.Go(func() {
			var caller httpCaller
			defer caller.disconnect()
			for index := callerIndex; index < len(latencies); index += *connectionCount {
				time.Sleep(time.Until(getDueTime(index)))
				latencies[index] = b.measureDeposit(func() error { return b.depositWithRetries(url, &caller) }, getDueTime(index))
			}
		})
	}
	var restartTime time.Time
	if hasOutage {
		time.Sleep(time.Until(getDueTime(len(latencies) / 3)))
		must(0, server.Process.Kill())
		_ = server.Wait() // It reports the signal.
		time.Sleep(outageDuration)
		restartTime = time.Now()
		server = b.startGateway(directory, "--listen", strings.TrimPrefix(url, "http://"))
	}
	callers.Wait()
	cpuTime := stopGateway(server)
	if hasOutage {
		lastSlowTime := restartTime
		for index, latency := range latencies {
			if endTime := getDueTime(index).Add(latency); latency > time.Second && endTime.After(lastSlowTime) {
				lastSlowTime = endTime
			}
		}
		fmt.Printf("reconnection: the last call of over 1 s ended %.1f s after the restart\n", lastSlowTime.Sub(restartTime).Seconds())
	} else {
		fmt.Printf("connections: cpu_us_each=%d\n", cpuTime.Microseconds()/int64(len(latencies)))
	}
	name := fmt.Sprintf("  connection_count=%d max_rss_mib=%d", *connectionCount, server.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	b.printLatencies(name, latencies)
}

// depositWithRetries repeats the request under its key for up to a minute.
func (b *benchmark) depositWithRetries(url string, caller *httpCaller) (err error) {
	line, header := b.buildLine(), b.buildHeader()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if err = checkResponse(caller.sendRequest(buildRequest(url, line, header))); err == nil {
			break
		}
		caller.disconnect()
	}
	return err
}
