package simulator

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// answer is one transaction's result for its client. Its times are as in a Scenario.
type answer struct {
	startedAt, answeredAt time.Duration
	// entrySite is the site of the host that had the first attempt.
	entrySite int
}

func (s *simulation) selectClientSite(sent *request) int {
	if s.hasSiteClients {
		return sent.site
	}
	return s.random.IntN(siteCount)
}

// selectEntryHost prefers a member other than the first proposer, like the Go client. It keeps a host while that
// is one. A client whose site is cut off keeps the host that has answered in place of its own.
func (s *simulation) selectEntryHost(site int) *host {
	entry := s.clients.entryHosts[site]
	members := s.consensus.latest.committees.GetCurrent().GetMembers()
	if entry != nil && entry.site != site || len(members) == 0 {
		return entry
	}
	near := slices.DeleteFunc(s.listHostsOfSite(site), func(listed *host) bool {
		return !slices.ContainsFunc(members[1:], func(member *pb.Member) bool { return member.Node == listed.name })
	})
	if len(near) == 0 {
		near = s.listHostsOfSite(site)
	}
	if !slices.Contains(near, entry) {
		s.clients.entryHosts[site] = chooseValue(s.random, near...)
	}
	return s.clients.entryHosts[site]
}

// recordAnswer takes the first answer to a request.
func (p *process) recordAnswer(answered *request) {
	origin := p.loadStartsAt - p.LoadStart
	p.answers = append(p.answers, answer{startedAt: answered.startedAt - origin, answeredAt: p.now - origin, entrySite: answered.firstTarget.site})
	if p.hasSiteClients && p.clients.entryHosts[answered.site].faults[CutOff] > 0 {
		p.clients.entryHosts[answered.site] = p.host
	}
}
