package admission

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// LimitConnections returns the ConnState hook of an http.Server with a Budget of maxConnections. The
// start and the end of a request count as progress.
func LimitConnections(maxConnections int) func(net.Conn, http.ConnState) {
	budget := NewBudget(maxConnections, 0)
	var accounts sync.Map // net.Conn to *Account
	return func(connection net.Conn, state http.ConnState) {
		// Closing a TLS connection writes an alert, which can block.
		if secured, isTLS := connection.(*tls.Conn); isTLS {
			connection = secured.NetConn()
		}
		switch state {
		case http.StateNew:
			accounts.Store(connection, budget.OpenAccount(connection.RemoteAddr().String(), connection.Close))
		case http.StateActive, http.StateIdle:
			if account, found := accounts.Load(connection); found {
				account.(*Account).recordProgress()
			}
		case http.StateClosed, http.StateHijacked:
			if account, found := accounts.LoadAndDelete(connection); found {
				account.(*Account).Close()
			}
		}
	}
}
