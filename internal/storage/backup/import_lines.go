package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/storage/backup/rowsort"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// A run ends at maxRunBytes of text, or at maxRunRows. Each worker holds about three times those bytes.
	maxRunBytes = 32 << 20
	maxRunRows  = 1 << 18
)

// lineBatch holds the lines of one run.
type lineBatch struct {
	text  []byte
	lines []jsonl.Location
}

// sortLines passes the rows of a JSON Lines file to spool as store rows, and returns their number.
func (i *importer) sortLines(ctx context.Context, input io.Reader, spool *rowsort.Spool) (rowCount int, err error) {
	scanner := jsonl.NewScanner(i.InputName, input)
	err = runPipeline(ctx, func(submit submitFunc[[]byte]) error {
		for {
			batch, readErr := readLineBatch(scanner, i.maxRunRows)
			rowCount += len(batch.lines)
			// An invalid line before the unreadable one is reported first.
			if err := submit(func() ([]byte, error) { return i.encodeRun(batch) }); err != nil || errors.Is(readErr, io.EOF) {
				return err
			} else if readErr != nil {
				return readErr
			}
		}
	}, spool.AddRun)
	return rowCount, err
}

func readLineBatch(scanner *jsonl.Scanner, maxRows int) (batch lineBatch, _ error) {
	batch.text = make([]byte, 0, maxRunBytes)
	// The margin keeps an ordinary last line from growing the buffer.
	for len(batch.text) < maxRunBytes-protocol.MaxValueBytes && len(batch.lines) < maxRows {
		line, err := scanner.ReadLine()
		if err != nil {
			return batch, err
		}
		line.Offset = int64(len(batch.text))
		batch.text, batch.lines = append(batch.text, line.Text...), append(batch.lines, line.Location)
	}
	return batch, nil
}

func (i *importer) encodeRun(batch lineBatch) ([]byte, error) {
	var parser lineParser
	var checker *schema.RowChecker
	if i.Schema != nil {
		checker = i.Schema.NewRowChecker(false)
	}
	rows := make([]rowsort.Row, len(batch.lines))
	for index, line := range batch.lines {
		text := batch.text[line.Offset:][:line.Length]
		err := parser.parseLine(text)
		if err == nil && checker != nil {
			err = checker.CheckRow(parser.key, parser.value)
		}
		if err != nil {
			return nil, &jsonl.LineError{Path: i.InputName, Number: line.Number, Cause: err}
		}
		// A row is shorter than its line, and replaces it.
		key := append(append(text[:0], protocol.ApplicationSpace), parser.key...)
		rows[index] = rowsort.Row{Key: key, Value: append(key[len(key):], parser.value...), LineNumber: uint64(line.Number)}
	}
	return rowsort.EncodeRun(rows)
}

// lineParser reads what protocol.ParseEntryJSON does, but refuses members that would be lost, and removes the
// whitespace between a value's tokens, so that the root does not depend on the writer's style.
type lineParser struct {
	input      bytes.Buffer
	decoder    jsontext.Decoder
	key, value []byte
}

// A stored value may have duplicate names and unpaired surrogates. A schema refuses both.
var lenientOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// parseLine sets key and value.
func (p *lineParser) parseLine(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("expected UTF-8, but the line has other bytes; save the file as UTF-8")
	}
	key, value, base64Value, err := p.splitMembers(text)
	switch {
	case err != nil:
		return err
	case key == nil || value == nil || base64Value != nil:
		p.key, p.value, err = protocol.ParseEntryJSON(text)
	default:
		err = p.decodeMembers(key, value)
	}
	if err != nil {
		return err
	}
	if err := protocol.CheckSize("key", len(p.key), protocol.MaxKeyBytes-1); err != nil {
		return err
	}
	return protocol.CheckSize("value", len(p.value), protocol.MaxValueBytes)
}

func (p *lineParser) decodeMembers(key, value jsontext.Value) (err error) {
	if p.key, err = jsontext.AppendUnquote(p.key[:0], key); err != nil {
		return errors.New(`expected a string of valid Unicode as "key"`)
	}
	if bytes.ContainsRune(p.key, utf8.RuneError) {
		p.key = []byte(protocol.ParseKey(string(p.key)))
	}
	p.value = append(p.value[:0], value...)
	if value.Kind() == '"' || !hasWhitespace(value) {
		return nil
	}
	return (*jsontext.Value)(&p.value).Compact()
}

func hasWhitespace(value []byte) bool {
	return bytes.IndexByte(value, ' ') >= 0 || bytes.IndexByte(value, '\t') >= 0 || bytes.IndexByte(value, '\r') >= 0
}

// splitMembers returns parts of text.
func (p *lineParser) splitMembers(text []byte) (key, value, base64Value jsontext.Value, _ error) {
	p.input = *bytes.NewBuffer(text)
	decoder := &p.decoder
	decoder.Reset(&p.input, lenientOptions...)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, nil, nil, errors.New(`expected one JSON object on each line, such as {"key":"a","value":1}`)
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return nil, nil, nil, err
		}
		var member *jsontext.Value
		switch string(name) {
		case `"key"`:
			member = &key
		case `"value"`:
			member = &value
		case `"value_base64"`:
			member = &base64Value
		default:
			return nil, nil, nil, fmt.Errorf(`member %.80s is unknown, expected "key" and "value"`, name)
		}
		if *member != nil {
			return nil, nil, nil, fmt.Errorf("member %s occurs twice", name)
		}
		content, err := decoder.ReadValue()
		if err != nil {
			return nil, nil, nil, err
		}
		*member = text[int(decoder.InputOffset())-len(content) : decoder.InputOffset()]
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, nil, nil, err
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return nil, nil, nil, fmt.Errorf("expected the end of the line after the object, at offset=%d", decoder.InputOffset())
	}
	return key, value, base64Value, nil
}
