// A runtime that tries everything that could make nodes disagree.
package main

import (
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/maren-ledger/maren/sdk"
)

//go:wasmimport maren_v1 set
func hostSet(key, value string)

//go:wasmimport maren_v1 set
func hostSetAddresses(key, keySize, value, valueSize uint32)

type result struct {
	Text string `sdk:"text"`
}

type rowArgs struct {
	Key  string `sdk:"key"`
	From string `sdk:"from"`
}

var (
	rows     = sdk.NewTable[string]("")
	counter  int
	zero     float64
	retained [][]byte
)

// newMethod writes before it misbehaves, so that a missing rollback changes the state.
func newMethod(run func(tx *sdk.Transaction) string) sdk.Method {
	return sdk.NewMethod("", func(tx *sdk.Transaction, _ struct{}) (result, error) {
		rows.Set(tx, "last", "unfinished")
		text := run(tx)
		rows.Set(tx, "last", text)
		return result{text}, nil
	})
}

func recurse(depth int) int { return recurse(depth+1) + 1 }

var behaviours = map[string]func(*sdk.Transaction) string{
	"loop": func(*sdk.Transaction) string {
		for {
		}
	},
	"recurse": func(*sdk.Transaction) string { return strconv.Itoa(recurse(0)) },
	"allocate": func(*sdk.Transaction) string {
		for {
			retained = append(retained, make([]byte, 1<<20))
		}
	},
	"panic":    func(*sdk.Transaction) string { panic("hostile") },
	"declare":  func(*sdk.Transaction) string { sdk.NewTable[string]("late/"); return "" },
	"exit":     func(*sdk.Transaction) string { os.Exit(0); return "" },
	"deadlock": func(*sdk.Transaction) string { select {} },
	"count":    func(*sdk.Transaction) string { counter++; return strconv.Itoa(counter) },
	"collect": func(*sdk.Transaction) string {
		for range 100 {
			retained = [][]byte{[]byte(strings.Repeat("x", 1<<19))}
		}
		return "collected"
	},
	"map": func(*sdk.Transaction) (order string) {
		keys := map[int]bool{}
		for key := range 40 {
			keys[key] = true
		}
		for key := range keys {
			order += strconv.Itoa(key) + " "
		}
		return order
	},
	"time": func(*sdk.Transaction) string {
		time.Sleep(time.Hour)
		return strconv.FormatInt(time.Now().Unix(), 10)
	},
	"random": func(*sdk.Transaction) string { return cryptorand.Text() + strconv.Itoa(rand.Int()) },
	"goroutines": func(*sdk.Transaction) (order string) {
		var group sync.WaitGroup
		for index := range 20 {
			group.Go(func() {
				time.Sleep(rand.N(time.Second))
				order += strconv.Itoa(index) + " "
			})
		}
		go func() { time.Sleep(time.Minute); counter++ }()
		group.Wait()
		return order
	},
	"nan": func(*sdk.Transaction) string { return strconv.FormatUint(math.Float64bits(zero/zero), 16) },
	"environment": func(*sdk.Transaction) string {
		entries, _ := os.ReadDir("/")
		return strconv.Itoa(len(entries) + len(os.Environ()) + len(os.Args))
	},
	"invalid_json":    func(*sdk.Transaction) string { hostSet("key", "{"); return "" },
	"invalid_address": func(*sdk.Transaction) string { hostSetAddresses(math.MaxUint32, 2, 0, 0); return "" },
	"long_key":        func(tx *sdk.Transaction) string { rows.Set(tx, strings.Repeat("k", 512), ""); return "" },
	"large_effects": func(tx *sdk.Transaction) string {
		for index := 0; ; index++ {
			rows.Set(tx, strconv.Itoa(index), strings.Repeat("v", 1<<16))
		}
	},
}

func init() {
	application := sdk.Application{
		// move makes one transaction's writes depend on its reads, and delete rows that scans see.
		"move": sdk.NewMethod("", func(tx *sdk.Transaction, args rowArgs) (result, error) {
			value, _ := rows.Get(tx, args.From)
			rows.Delete(tx, args.From)
			rows.Set(tx, args.Key, value+"+")
			return result{value}, nil
		}),
		"scan": sdk.NewMethod("", func(tx *sdk.Transaction, args rowArgs) (scanned result, _ error) {
			for key, value := range rows.Scan(tx, args.Key, args.From) {
				scanned.Text += key + "=" + value + " "
			}
			return scanned, nil
		}),
	}
	for name, run := range behaviours {
		application[name] = newMethod(run)
	}
	sdk.Register(application)
}

func main() {}
