package runtimes

import (
	"testing"

	"github.com/maren-ledger/maren/sdk"
)

// fixedHost has constant rows, grants every role and discards all effects.
type fixedHost struct {
	sdk.Host
	rows map[string][]byte
}

func (h fixedHost) Get(key []byte) (value []byte, found bool) {
	value, found = h.rows[string(key)]
	return value, found
}

func (fixedHost) Set(_, _ []byte)     {}
func (fixedHost) HasRole([]byte) bool { return true }
func (fixedHost) Emit(string, []byte) {}

// BenchmarkMethod measures the SDK and the application, without an engine.
func BenchmarkMethod(b *testing.B) {
	const (
		parties = `{"provider":"hospital-1","claim":"claim-0000000`
		details = `"payer":"insurer-1","patient":"patient-00000001","day":20000,"code":"99213","amount":12500,"note":"seen twice"`
	)
	tx := &sdk.Transaction{Host: fixedHost{rows: map[string][]byte{
		"claim/hospital-1/claim-00000001": []byte("{" + details + `,"status":"approved","approved":10000}`),
		"balance/insurer-1":               []byte("1000000"),
		"lot/drug-0001/L12345":            []byte(`{"expiry":20365,"recalled":false,"received":1000,"dispensed":0,"discarded":0}`),
		"stock/drug-0001/L12345/north":    []byte("1000"),
	}}}
	for _, next := range []struct{ application, method, args string }{
		{"claims", "submit", parties + `2",` + details + "}"},
		{"claims", "settle", parties + `1","payer":"insurer-1"}`},
		{"pharmacy", "dispense", `{"site":"north","fill":"f1","product":"drug-0001","lot":"L12345","quantity":3,"day":20000}`},
	} {
		b.Run(next.method, func(b *testing.B) {
			application, args := Builtin[next.application], []byte(next.args)
			b.ReportAllocs()
			for b.Loop() {
				if _, code := application.Execute(tx, next.method, args); code != "" {
					b.Fatal(code)
				}
			}
		})
	}
}
