package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond
	// fileTimeout bounds the wait for another machine's step, the longest of which is the generation of all traces.
	fileTimeout = 20 * time.Minute
	// stragglerTimeout bounds the wait for the other hosts once the required ones have answered.
	stragglerTimeout = 2 * time.Minute
	clockPath        = "/clock"
	// clockSampleCount includes the request that opens the connection.
	clockSampleCount = 8
)

// exchange serves the files that this machine has published, and downloads those of the others. Waiting
// for a file is the only synchronization. A machine that fails exits, and so fails those that wait for it.
type exchange struct {
	directory string
	server    *http.Server
	// reachedMachines holds those that have accepted a connection, so that a refused connection means an exit.
	reachedMachines sync.Map
	// publications holds a channel for each file name, which is closed once the file is published.
	publications sync.Map
}

func startExchange() (*exchange, error) {
	e := &exchange{directory: filepath.Join(*dataDirectory, "published")}
	if err := errors.Join(os.RemoveAll(e.directory), os.MkdirAll(e.directory, 0o700)); err != nil {
		return nil, err
	}
	listenHost := ""
	if net.ParseIP(*self).IsLoopback() {
		listenHost = *self
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, strconv.Itoa(*exchangePort)))
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{name}", e.serveFile)
	mux.HandleFunc("GET "+clockPath, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, time.Now().UnixNano()) })
	e.server = &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go func() { _ = e.server.Serve(listener) }() // It ends with close.
	return e, nil
}

// serveFile answers once the file is published, since a thousand polling hosts would disturb a generator.
func (e *exchange) serveFile(response http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	select {
	case <-e.getPublication(name):
		http.ServeFileFS(response, request, os.DirFS(e.directory), name)
	case <-request.Context().Done():
	}
}

func (e *exchange) getPublication(fileName string) chan struct{} {
	published, _ := e.publications.LoadOrStore(fileName, make(chan struct{}))
	return published.(chan struct{})
}

func (e *exchange) close() { _ = e.server.Close() }

func (e *exchange) getPublishedPath(r *run, name string) string {
	return filepath.Join(e.directory, r.Name+"."+name)
}

// publishFile moves a complete file to where the other machines find it.
func (e *exchange) publishFile(r *run, name, path string) error {
	publishedPath := e.getPublishedPath(r, name)
	if err := os.Rename(path, publishedPath); err != nil {
		return err
	}
	close(e.getPublication(filepath.Base(publishedPath)))
	return nil
}

func (e *exchange) publishValue(r *run, name string, value any) error {
	path := e.getPublishedPath(r, name+".tmp")
	if err := writeFile(path, func(output io.Writer) error { return gob.NewEncoder(output).Encode(value) }); err != nil {
		return err
	}
	return e.publishFile(r, name, path)
}

// downloadFile waits until source has published the file.
func (e *exchange) downloadFile(ctx context.Context, source string, r *run, name, path string) error {
	return e.readFile(ctx, source, "/"+r.Name+"."+name, func(content io.Reader) error {
		return writeFile(path, func(output io.Writer) error { _, err := io.Copy(output, content); return err })
	})
}

// downloadValues waits until every source has published the value, and returns the values in their order.
func downloadValues[T any](ctx context.Context, e *exchange, sources []string, r *run, name string) ([]T, error) {
	values := make([]T, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	for index, source := range sources {
		group.Go(func() error {
			return e.readFile(ctx, source, "/"+r.Name+"."+name, func(content io.Reader) error { return gob.NewDecoder(content).Decode(&values[index]) })
		})
	}
	return values, group.Wait()
}

// collectValues is downloadValues for sources of which all but requiredCount may be lost. It names those, and omits their values.
func collectValues[T any](ctx context.Context, e *exchange, sources []string, requiredCount int64, r *run, name string) (values []T, lostSources []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make([][]T, len(sources)), make([]error, len(sources))
	var answerCount atomic.Int64
	var group sync.WaitGroup
	for index := range sources {
		group.Go(func() {
			answers[index], failures[index] = downloadValues[T](ctx, e, sources[index:index+1], r, name)
			if failures[index] == nil && answerCount.Add(1) == requiredCount {
				time.AfterFunc(stragglerTimeout, cancel)
			}
		})
	}
	group.Wait()
	if answerCount.Load() < requiredCount {
		return nil, nil, errors.Join(append(failures, fmt.Errorf("%d hosts published file=%s, expected %d", answerCount.Load(), name, requiredCount))...)
	}
	for index, source := range sources {
		if failures[index] != nil {
			log.Printf("run=%s continues without a host: %v", r.Name, failures[index])
			lostSources = append(lostSources, source)
		} else {
			values = append(values, answers[index]...)
		}
	}
	return values, lostSources, nil
}

func (e *exchange) readFile(ctx context.Context, source, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { e.reachedMachines.Store(source, true) }})
	err := wait.Until(ctx, pollInterval, func() (bool, error) {
		response, err := sendGet(ctx, net.JoinHostPort(source, strconv.Itoa(*exchangePort)), path)
		if _, wasReached := e.reachedMachines.Load(source); wasReached && errors.Is(err, syscall.ECONNREFUSED) {
			return false, errMachineExited
		} else if err != nil {
			return false, nil
		}
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != http.StatusOK {
			return false, nil
		}
		return true, read(response.Body)
	})
	if err != nil {
		return fmt.Errorf("read path=%s of machine=%s: %w", path, source, err)
	}
	return nil
}

var errMachineExited = errors.New("the machine's process has exited; see its output")

func (e *exchange) waitForExit(ctx context.Context, source string) error {
	if err := e.readFile(ctx, source, "/absent", nil); !errors.Is(err, errMachineExited) {
		return err
	}
	return nil
}

// clockComparison is the result of the exchange with the shortest round trip.
type clockComparison struct {
	// Offset is the other machine's time minus this one's.
	Offset, RoundTrip time.Duration
}

func (e *exchange) compareClocks(ctx context.Context, source string) (best clockComparison, err error) {
	for index := range clockSampleCount {
		var sourceNs int64
		sentAt := time.Now()
		if err := e.readFile(ctx, source, clockPath, func(content io.Reader) error {
			text, err := io.ReadAll(content)
			if err == nil {
				_, err = fmt.Fscan(bytes.NewReader(text), &sourceNs)
			}
			return err
		}); err != nil {
			return best, err
		}
		if roundTrip := time.Since(sentAt); index == 0 || roundTrip < best.RoundTrip {
			best = clockComparison{time.Unix(0, sourceNs).Sub(sentAt.Add(roundTrip / 2)), roundTrip}
		}
	}
	return best, nil
}

func sendGet(ctx context.Context, address, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
