// Command series runs a series of load tests on a list of machines, and prints where the time goes. Every
// machine runs the same command with its own --self. bench/README.md describes the plan and the table.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

var (
	planPath        = flag.String("plan", "", "TOML `file` that lists the runs")
	hostList        = flag.String("hosts", "", "`list` of HOST=SITE that run the nodes")
	generatorList   = flag.String("generators", "", "`list` of the machines that send the load; the first also prints the tables")
	self            = flag.String("self", "", "this machine's `name` in one of the two lists")
	dataDirectory   = flag.String("data", "", "`directory` for the nodes' data, traces and histories")
	outputDirectory = flag.String("output", "", "`directory` for the tables, on the first generator")
	exchangePort    = flag.Int("port", devnet.DefaultBasePort-1, "the `port` on which the machines exchange files; the nodes use the following ones")
)

// machine is this process's view of the series.
type machine struct {
	*exchange
	hosts, generators []string
}

// getCoordinator returns the generator that founds the networks, sets the start times and prints the tables.
func (m *machine) getCoordinator() string { return m.generators[0] }

func (m *machine) listMachines() []string { return slices.Concat(m.hosts, m.generators) }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runSeries(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runSeries(ctx context.Context) (err error) {
	if *planPath == "" || *dataDirectory == "" || *outputDirectory == "" {
		return errors.New("--plan, --data and --output are required")
	}
	runs, err := readPlan(*planPath)
	if err != nil {
		return err
	}
	m := &machine{}
	if m.hosts, err = parseAddresses("--hosts", *hostList); err != nil {
		return err
	}
	if m.generators, err = parseAddresses("--generators", *generatorList); err != nil {
		return err
	}
	isHost := slices.Contains(m.hosts, *self)
	if isHost == slices.Contains(m.generators, *self) {
		return fmt.Errorf("--self=%q must be in exactly one of --hosts and --generators", *self)
	}
	if m.exchange, err = startExchange(); err != nil {
		return err
	}
	defer m.close()
	if isHost {
		err = m.serveRuns(ctx, runs)
	} else {
		err = m.generateRuns(ctx, runs)
	}
	if err != nil || *self == m.getCoordinator() {
		return err
	}
	// The coordinator still needs this machine's files.
	return m.waitForExit(ctx, m.getCoordinator())
}

func parseAddresses(flagName, list string) (addresses []string, err error) {
	hosts, err := devnet.ParseHosts(list)
	if err == nil && len(hosts) == 0 {
		err = fmt.Errorf("%s is required", flagName)
	}
	for _, host := range hosts {
		addresses = append(addresses, host.Address)
	}
	return addresses, err
}
