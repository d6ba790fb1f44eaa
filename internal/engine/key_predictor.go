package engine

import (
	"bytes"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// After every windowSampleCount samples of a method, its templates become those that occurred in
	// minTemplateCount of them. A key that derives from no argument and varies is thus never predicted.
	windowSampleCount, minTemplateCount = 16, 6
	maxSamplesPerRound                  = 4
	// These bound the predictor's memory, and its work per transaction.
	maxPredictedMethods, maxSampledKeys, maxArguments, maxTemplateArguments = 256, 16, 32, 8
	// maxPredictedKeys keeps the request far below maxPipeMessageBytes.
	maxPredictedKeys = maxAnswerBytes / protocol.MaxKeyBytes
)

// keyPredictor lets the guest process fetch a batch's rows in one round trip, before it executes.
//
// Most keys are a concatenation of constants and arguments. The predictor learns each method's
// templates, such as "claim/${provider}/${claim}", from the reads of earlier rounds. A prediction
// only selects rows to fetch early, so a wrong or missing one affects no result.
type keyPredictor struct {
	methods map[string]*methodTemplates
	decoder jsontext.Decoder
	// arguments belong to the transaction that was parsed last.
	arguments []argument
}

type methodTemplates struct {
	active []string
	// counts holds the number of the window's samples in which each template occurred.
	counts                        map[string]int
	sampleCount, roundSampleCount int
}

type argument struct{ name, value string }

func newKeyPredictor() *keyPredictor { return &keyPredictor{methods: map[string]*methodTemplates{}} }

// prefetchRows starts a round, by fetching the rows that its transactions are expected to read.
func (p *keyPredictor) prefetchRows(cache *rowCache, batch *pb.ExecutionBatch) error {
	for _, transaction := range batch.Transactions {
		method := p.methods[transaction.Body.Method]
		if method == nil || len(cache.missing) >= maxPredictedKeys {
			continue
		}
		method.roundSampleCount = 0
		p.parseArguments(transaction.Body)
		for _, template := range method.active {
			if key := os.Expand(template, p.getArgument); len(key) <= protocol.MaxKeyBytes {
				cache.requestRow([]byte(key))
			}
		}
	}
	return cache.fetchMissing()
}

// observeReads learns from the distinct keys that a successful transaction has read.
func (p *keyPredictor) observeReads(body *pb.TransactionBody, keys []string) {
	method := p.methods[body.Method]
	if method == nil && len(p.methods) < maxPredictedMethods {
		method = &methodTemplates{counts: map[string]int{}}
		p.methods[body.Method] = method
	}
	if method == nil || method.roundSampleCount == maxSamplesPerRound {
		return
	}
	p.parseArguments(body)
	for _, key := range keys {
		method.counts[p.inferTemplate(key)]++
	}
	method.roundSampleCount++
	if method.sampleCount++; method.sampleCount < windowSampleCount {
		return
	}
	method.active, method.sampleCount = nil, 0
	for template, count := range method.counts {
		if count >= minTemplateCount {
			method.active = append(method.active, template)
		}
	}
	clear(method.counts)
}

// inferTemplate replaces the longest argument at each offset, after the byte that names the key space.
func (p *keyPredictor) inferTemplate(key string) string {
	template := []byte{key[0]}
	for rest, argumentCount := key[1:], 0; rest != ""; {
		var longest argument
		for _, candidate := range p.arguments {
			if len(candidate.value) > len(longest.value) && strings.HasPrefix(rest, candidate.value) {
				longest = candidate
			}
		}
		if longest.value == "" || argumentCount == maxTemplateArguments {
			template, rest = append(template, rest[0]), rest[1:]
			continue
		}
		template, rest = append(template, "${"+longest.name+"}"...), rest[len(longest.value):]
		argumentCount++
	}
	return string(template)
}

// parseArguments lists the account and the top-level members of args, up to the first syntax error.
// Strings keep their escape sequences, which at worst makes a prediction wrong.
func (p *keyPredictor) parseArguments(body *pb.TransactionBody) {
	p.arguments = append(p.arguments[:0], argument{"@account", string(body.Account)})
	p.decoder.Reset(bytes.NewBuffer(body.Args), jsontext.AllowDuplicateNames(true))
	args := string(body.Args)
	_, err := p.decoder.ReadToken()
	readText := func() string {
		var value jsontext.Value
		value, err = p.decoder.ReadValue()
		end := int(p.decoder.InputOffset())
		return strings.Trim(args[end-len(value):end], `"`)
	}
	for err == nil && len(p.arguments) < maxArguments && p.decoder.PeekKind() == '"' {
		if name, value := readText(), readText(); len(name) <= protocol.MaxNameBytes && len(value) <= protocol.MaxKeyBytes {
			p.arguments = append(p.arguments, argument{name, value})
		}
	}
}

func (p *keyPredictor) getArgument(name string) string {
	if index := slices.IndexFunc(p.arguments, func(a argument) bool { return a.name == name }); index >= 0 {
		return p.arguments[index].value
	}
	return ""
}
