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
	joiningHostList = flag.String("joining-hosts", "", "`list` of machines that each add one compute node during every run; they can start late")
	generatorList   = flag.String("generators", "", "`list` of the machines that send the load; the first also prints the tables")
	self            = flag.String("self", "", "this machine's `name` in one of the lists")
	dataDirectory   = flag.String("data", "", "`directory` for the nodes' data, traces and histories")
	outputDirectory = flag.String("output", "", "`directory` for the tables, on the first generator")
	exchangePort    = flag.Int("port", devnet.DefaultBasePort-1, "the `port` on which the machines exchange files; the nodes use the following ones")
)

// machine is this process's view of the series.
type machine struct {
	*exchange
	hosts, joiningHosts, generators []string
	// lostHosts are those that the coordinator no longer waits for.
	lostHosts []string
}

// getCoordinator returns the generator that founds the networks, sets the start times and prints the tables.
func (m *machine) getCoordinator() string { return m.generators[0] }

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
	if *joiningHostList != "" {
		if m.joiningHosts, err = parseAddresses("--joining-hosts", *joiningHostList); err != nil {
			return err
		}
	}
	if matches := slices.DeleteFunc(slices.Concat(m.hosts, m.joiningHosts, m.generators), func(name string) bool { return name != *self }); len(matches) != 1 {
		return fmt.Errorf("--self=%q must be in exactly one of --hosts, --joining-hosts and --generators", *self)
	}
	if m.exchange, err = startExchange(); err != nil {
		return err
	}
	defer m.close()
	switch {
	case slices.Contains(m.hosts, *self):
		err = m.serveRuns(ctx, runs, m.serveRun)
	case slices.Contains(m.joiningHosts, *self):
		err = m.serveRuns(ctx, runs, m.joinRun)
	default:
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
