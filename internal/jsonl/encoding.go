package jsonl

import (
	"bytes"
	"fmt"
)

var signatures = []struct{ prefix, description string }{
	{"\xff\xfe", "is encoded in UTF-16; save it as UTF-8"},
	{"\xfe\xff", "is encoded in UTF-16; save it as UTF-8"},
	{"{\x00", "is encoded in UTF-16; save it as UTF-8"},
	{"\x00{", "is encoded in UTF-16; save it as UTF-8"},
	{"\x1f\x8b", "is compressed with gzip; decompress it"},
	{"\x28\xb5\x2f\xfd", "is compressed with zstd; decompress it"},
	{"PK\x03\x04", "is a ZIP archive or a spreadsheet"},
}

// CheckEncoding returns an error if the first bytes of a file show that it is not text in UTF-8.
func CheckEncoding(start []byte, expectedFormat string) error {
	for _, signature := range signatures {
		if bytes.HasPrefix(start, []byte(signature.prefix)) {
			return fmt.Errorf("expected %s in UTF-8, but the file %s", expectedFormat, signature.description)
		}
	}
	return nil
}
