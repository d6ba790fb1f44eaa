package workload

import (
	"bufio"
	"io"
	"iter"
	"math"
	"math/rand/v2"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const writeBufferBytes = 256 << 10

// generator draws everything from one random sequence, in the order of the trace's lines.
type generator struct {
	Options
	random   *rand.Rand
	runtimes []*runtime
}

// GenerateTrace writes a trace to output.
func GenerateTrace(output io.Writer, options Options) error {
	header, err := BuildHeader(options)
	if err != nil {
		return err
	}
	g := &generator{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	for _, descriptor := range options.listRuntimes() {
		g.runtimes = append(g.runtimes, &runtime{generator: g, name: descriptor.Name, application: applications[descriptor.Application]})
	}
	headerLine, err := header.EncodeLine()
	if err != nil {
		return err
	}
	if _, err := output.Write(headerLine); err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(output, writeBufferBytes)
	for _, phase := range []iter.Seq[trace.Request]{g.generateSetup, g.generateTimed, g.generateAudit} {
		for request := range phase {
			if _, err := buffer.Write(request.AppendLine(buffer.AvailableBuffer())); err != nil {
				return err
			}
		}
	}
	return buffer.Flush()
}

// BuildHeader returns the header that GenerateTrace writes.
func BuildHeader(options Options) (*trace.Header, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	header := &trace.Header{Version: trace.FormatVersion, Runtimes: options.listRuntimes()}
	addAccount := func(name string, listRoles func(*application) []string) {
		account := trace.Account{Name: name, Roles: map[string][]string{}}
		for _, r := range header.Runtimes {
			account.Roles[r.Name] = listRoles(applications[r.Application])
		}
		header.Accounts = append(header.Accounts, account)
	}
	addAccount(adminAccount, func(a *application) []string { return a.adminRoles })
	for index := range options.AccountCount {
		member := formatMember(index)
		addAccount(member, func(a *application) []string { return a.listMemberRoles(member) })
		addAccount(formatAuditor(member), func(*application) []string { return []string{"auditor"} })
	}
	addAccount(treasurerAccount, func(*application) []string { return []string{"treasurer"} })
	header.Accounts = append(header.Accounts, trace.Account{Name: guestAccount})
	return header, nil
}

func (g *generator) generateSetup(yield func(trace.Request) bool) {
	for _, r := range g.runtimes {
		for request := range r.application.generateSetup(r) {
			request.Phase, request.Runtime = trace.PhaseSetup, r.name
			if !yield(request) {
				return
			}
		}
	}
}

// generateTimed merges three arrival processes: transactions, reads and the burst.
func (g *generator) generateTimed(yield func(trace.Request) bool) {
	readRate := g.Rate * g.ReadsPerTransaction
	transactionUs, readUs, burstIndex := g.drawArrival(0, g.Rate), g.drawArrival(0, readRate), 0
	burstRuntimeIndex := g.findRuntime("claims")
	for {
		var request trace.Request
		r, nowUs := g.runtimes[g.drawZipf(len(g.runtimes))], min(transactionUs, readUs, g.getBurstArrival(burstIndex))
		switch nowUs {
		case math.Inf(1):
			return
		case transactionUs:
			request, transactionUs = r.takeTransaction(int64(nowUs)), g.drawArrival(nowUs, g.Rate)
		case readUs:
			request, readUs = r.drawRead(), g.drawArrival(nowUs, readRate)
		default:
			r = g.runtimes[burstRuntimeIndex]
			request = r.drawClaim(formatMember(0), formatMember(1)).newSubmission()
			burstIndex++
		}
		request.Phase, request.AtUs, request.Runtime = trace.PhaseTimed, int64(nowUs), r.name
		if !yield(request) {
			return
		}
	}
}

// drawArrival returns the next time of a Poisson process, or +Inf from Duration on.
func (g *generator) drawArrival(previousUs, rate float64) float64 {
	if nextUs := previousUs + g.random.ExpFloat64()*1e6/rate; nextUs < float64(g.Duration.Microseconds()) {
		return nextUs
	}
	return math.Inf(1)
}

func (g *generator) getBurstArrival(index int) float64 {
	if !g.Burst || index == BurstClaimCount {
		return math.Inf(1)
	}
	return float64(g.Duration.Microseconds()/2 + BurstDuration.Microseconds()*int64(index)/BurstClaimCount)
}

func (g *generator) generateAudit(yield func(trace.Request) bool) {
	for _, r := range g.runtimes {
		for _, read := range r.listAuditReads() {
			if !yield(trace.Request{Phase: trace.PhaseAudit, Runtime: r.name, Account: adminAccount, Read: read}) {
				return
			}
		}
	}
}
