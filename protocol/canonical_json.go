package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxJSONExponent bounds a number's written exponent, so that every client can compute with it exactly.
const maxJSONExponent = 999_999_999

// CanonicalizeJSON returns the same bytes for all ways to write one JSON value. Strings and objects
// follow RFC 8785. Numbers do not, because that standard rounds them and equates 1 with 1.0, which
// applications distinguish. It refuses duplicate member names, invalid UTF-8 and unpaired surrogates.
func CanonicalizeJSON(encoded []byte) ([]byte, error) {
	value := jsontext.Value(bytes.Clone(encoded))
	if err := value.Canonicalize(jsontext.CanonicalizeRawInts(false), jsontext.CanonicalizeRawFloats(false)); err != nil {
		return nil, err
	}
	canonical := make([]byte, 0, len(value))
	copiedOffset := 0
	decoder := jsontext.NewDecoder(bytes.NewBuffer(value))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return append(canonical, value[copiedOffset:]...), nil
		}
		if err != nil {
			return nil, err
		}
		if token.Kind() != '0' {
			continue
		}
		literal := token.String()
		number, err := canonicalizeNumber(literal)
		if err != nil {
			return nil, err
		}
		endOffset := int(decoder.InputOffset())
		canonical = append(canonical, value[copiedOffset:endOffset-len(literal)]...)
		canonical = append(canonical, number...)
		copiedOffset = endOffset
	}
}

// canonicalizeNumber keeps an integer's digits. It writes a number that has a fraction or an exponent
// as its exact significant digits and a power of ten, such as 15e-1 for 1.50. Zero has no sign.
func canonicalizeNumber(literal string) (string, error) {
	if literal == "-0" {
		return "0", nil
	}
	if !strings.ContainsAny(literal, ".eE") {
		return literal, nil
	}
	unsigned := strings.TrimPrefix(literal, "-")
	sign := literal[:len(literal)-len(unsigned)]
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(unsigned), "e")
	if !hasExponent {
		exponentText = "0"
	}
	exponent, err := strconv.Atoi(exponentText)
	if err != nil || exponent < -maxJSONExponent || exponent > maxJSONExponent {
		return "", fmt.Errorf("number=%.40s exceeds max_exponent=%d", literal, maxJSONExponent)
	}
	integer, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	significantDigits := strings.TrimRight(digits, "0")
	if significantDigits == "" {
		return "0e0", nil
	}
	exponent += len(digits) - len(significantDigits) - len(fraction)
	return sign + significantDigits + "e" + strconv.Itoa(exponent), nil
}
