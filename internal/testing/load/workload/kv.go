package workload

import (
	"fmt"
	"iter"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	// minRowCount is the number of keys that timed puts draw from, unless the bulk state has more.
	minRowCount  = 100_000
	counterCount = 10_000
)

var kv = application{
	adminRoles:      []string{"admin"},
	listMemberRoles: func(string) []string { return []string{"writer"} },
	tablePrefixes:   []string{"counter/", "document/", "row/"},
	generateSetup:   (*runtime).generateBulkRows,
	drawLifeCycle:   (*runtime).drawKVLifeCycle,
	listCoverage:    (*runtime).listKVCoverage,
	drawReader:      func(r *runtime, _ *trace.Read, _ keySample) string { return r.drawMember() },
	getPreloaded:    (*runtime).getPreloadedDocument,
	drawLarge:       (*runtime).drawLargeDocument,
	newProbe: func(r *runtime, account string) (trace.Request, string) {
		return r.newKeyWriter(account, r.allocateID("document/")).newPut(1), "writer"
	},
}

// keyWriter builds one account's transactions on one key. Its methods take each value as a
// number or as JSON text.
type keyWriter struct {
	account, key string
}

func (r *runtime) newKeyWriter(account, key string) keyWriter {
	r.recordKey(key)
	return keyWriter{account: account, key: key}
}

func (w keyWriter) newPut(value any) trace.Request {
	return newCall(w.account, "put", `{"key":%q,"value":%v}`, w.key, value)
}

func (w keyWriter) newDelete() trace.Request {
	return newCall(w.account, "delete", `{"key":%q}`, w.key)
}

func (w keyWriter) newSwap(expected, value any) trace.Request {
	return newCall(w.account, "compare_and_swap", `{"key":%q,"expected":%v,"value":%v}`, w.key, expected, value)
}

func (w keyWriter) newIncrement(delta any) trace.Request {
	return newCall(w.account, "increment", `{"key":%q,"delta":%v}`, w.key, delta)
}

func (w keyWriter) newAppend(value string) trace.Request {
	return newCall(w.account, "append", `{"key":%q,"value":%s}`, w.key, value)
}

func (r *runtime) newRowPut(account string, rowIndex int) trace.Request {
	return r.newKeyWriter(account, fmt.Sprintf("row/%010d", rowIndex)).newPut(formatText(r.allocateID("r"), r.BulkRowBytes))
}

func (r *runtime) drawLargeDocument() trace.Request {
	document := r.newKeyWriter(r.drawMember(), r.allocateID("document/"))
	return document.newPut(formatText(document.key, r.LargeTextBytes))
}

func (r *runtime) generateBulkRows() iter.Seq[trace.Request] {
	return func(yield func(trace.Request) bool) {
		for index := range r.BulkRowCount {
			if !yield(r.newRowPut(r.getMember(index), index)) {
				return
			}
		}
	}
}

func (r *runtime) drawKVLifeCycle() lifeCycle {
	member := r.drawMember()
	switch percentile := r.random.IntN(100); {
	case percentile < 55:
		return lifeCycle{{r.newRowPut(member, r.drawZipf(max(minRowCount, r.BulkRowCount)))}}
	case percentile < 85:
		counter := r.newKeyWriter(member, fmt.Sprintf("counter/%04d", r.drawZipf(counterCount)))
		return lifeCycle{{counter.newIncrement(r.random.IntN(120) - 20)}}
	}
	document := r.newKeyWriter(member, r.allocateID("document/"))
	draft := formatText(document.key, 40)
	stages := lifeCycle{{document.newSwap("null", draft)}, {document.newSwap(draft, `"final:"`)}, {document.newAppend(formatText(document.key, 200))}}
	if r.drawPercent(50) {
		stages = append(stages, stage{document.newDelete()})
	}
	return stages
}

func (r *runtime) listKVCoverage() []lifeCycle {
	number, text := r.newKeyWriter(r.drawMember(), r.allocateID("document/")), r.newKeyWriter(r.drawMember(), r.allocateID("document/"))
	return []lifeCycle{{
		{number.newSwap("null", 1), text.newPut(formatText(text.key, maxTextBytes-2))},
		{
			number.newSwap(`"1"`, 2),                    // mismatch
			number.newIncrement(maxInteger),             // overflow
			number.newIncrement(maxInteger + 1),         // invalid_args
			number.newIncrement("18446744073709551617"), // invalid_args
			number.newPut("true"),                       // invalid_args
			number.newAppend(`""`),                      // wrong_type
			text.newIncrement(1),                        // wrong_type
			text.newAppend(`"é"`),
			text.newAppend(`"é"`), // too_large
		},
		{number.newIncrement(-maxInteger), text.newDelete(), text.newDelete()},
	}}
}
