package execution

import (
	"bytes"
	"slices"
	"strings"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// After every windowSampleCount samples of a method, its templates become those that occurred in a
	// third of them. A key that derives from no argument and varies is thus not predicted.
	windowSampleCount = 16
	// A partition samples the first successful transaction of each method.
	maxSamplesPerPartition = 16
	// These bound the predictor's memory, and its work per transaction.
	maxPredictedMethods, maxSampledKeys, maxArguments, maxTemplateArguments = 256, 16, 32, 8
	// templateSeparator surrounds the argument names in a template's text.
	templateSeparator = `"`
)

// keyPredictor predicts the keys that a transaction reads and writes, without executing it.
//
// Most keys are a concatenation of constants and arguments. The predictor learns each method's
// templates, such as claim/"provider"/"claim", from samples of earlier executions. A wrong or missing
// prediction costs time, but affects no result.
type keyPredictor struct {
	methods map[string]*methodTemplates
	// arguments belong to the transaction that was parsed last.
	arguments []argument
}

type methodTemplates struct {
	active []template
	// window holds the templates of the latest samples by their text.
	window      map[string]*template
	sampleCount int
}

type template struct {
	// parts alternates between constants and argument names.
	parts []string
	// readCount and writeCount count samples.
	readCount, writeCount int
}

type argument struct{ name, value []byte }

var accountArgument, targetArgument = []byte("@account"), []byte("@target")

// listTemplates returns the templates of a transaction, for use with appendKey.
func (p *keyPredictor) listTemplates(body *pb.TransactionBody) []template {
	method := p.methods[body.Method]
	if method == nil {
		return nil
	}
	p.parseArguments(body)
	return method.active
}

func (p *keyPredictor) appendKey(buffer []byte, parts []string) []byte {
	for index, part := range parts {
		if index%2 == 0 {
			buffer = append(buffer, part...)
		} else if found := slices.IndexFunc(p.arguments, func(a argument) bool { return string(a.name) == part }); found >= 0 {
			buffer = append(buffer, p.arguments[found].value...)
		}
	}
	return buffer
}

// observeSample learns from a successful transaction.
func (p *keyPredictor) observeSample(body *pb.TransactionBody, sample *pb.AccessSample) {
	method := p.methods[body.Method]
	if method == nil {
		if len(p.methods) == maxPredictedMethods {
			return
		}
		method = &methodTemplates{window: map[string]*template{}}
		p.methods[body.Method] = method
	}
	p.parseArguments(body)
	for _, key := range sample.ReadKeys {
		method.findTemplate(p.inferTemplate(key)).readCount++
	}
	for _, key := range sample.WrittenKeys {
		method.findTemplate(p.inferTemplate(key)).writeCount++
	}
	method.sampleCount++
	isWindowFull := method.sampleCount%windowSampleCount == 0
	// The first window takes effect while it fills.
	if isWindowFull || method.sampleCount < windowSampleCount {
		method.active = nil
		for _, candidate := range method.window {
			if 3*max(candidate.readCount, candidate.writeCount) > min(method.sampleCount, windowSampleCount) {
				method.active = append(method.active, *candidate)
			}
		}
	}
	if isWindowFull {
		clear(method.window)
	}
}

func (m *methodTemplates) findTemplate(text string) *template {
	if m.window[text] == nil {
		m.window[text] = &template{parts: strings.SplitN(text, templateSeparator, 2*maxTemplateArguments+1)}
	}
	return m.window[text]
}

// inferTemplate replaces the longest argument at each offset, after the byte that names the key space.
func (p *keyPredictor) inferTemplate(key []byte) string {
	text := []byte{key[0]}
	for rest, argumentCount := key[1:], 0; len(rest) > 0; {
		var longest argument
		for _, candidate := range p.arguments {
			if len(candidate.value) > len(longest.value) && bytes.HasPrefix(rest, candidate.value) {
				longest = candidate
			}
		}
		if len(longest.value) == 0 || argumentCount == maxTemplateArguments {
			text, rest = append(text, rest[0]), rest[1:]
			continue
		}
		text, rest = append(text, templateSeparator+string(longest.name)+templateSeparator...), rest[len(longest.value):]
		argumentCount++
	}
	return string(text)
}

// parseArguments lists the account, the target and the members of args. It precedes all parallel work,
// so it only splits at quotes: escape sequences, arrays and invalid JSON make predictions wrong.
func (p *keyPredictor) parseArguments(body *pb.TransactionBody) {
	p.arguments = append(p.arguments[:0], argument{accountArgument, body.Account}, argument{targetArgument, body.Target})
	rest := body.Args
	readUntilQuote := func() (text []byte) {
		text, rest, _ = bytes.Cut(rest, []byte{'"'})
		return text
	}
	for readUntilQuote(); len(rest) > 0 && len(p.arguments) < maxArguments; {
		name, value := readUntilQuote(), trimPunctuation(readUntilQuote())
		if len(value) == 0 {
			value = readUntilQuote()
			readUntilQuote()
		}
		if len(name) <= protocol.MaxNameBytes && len(value) <= protocol.MaxKeyBytes {
			p.arguments = append(p.arguments, argument{name, value})
		}
	}
}

func trimPunctuation(text []byte) []byte {
	for len(text) > 0 && (text[0] == ':' || text[0] <= ' ') {
		text = text[1:]
	}
	if end := slices.IndexFunc(text, func(b byte) bool { return b == ',' || b == '}' || b <= ' ' }); end >= 0 {
		return text[:end]
	}
	return text
}
