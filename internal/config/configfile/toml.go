package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Header is the first field of every TOML document. Document types embed it.
type Header struct {
	FormatVersion int `toml:"format_version" comment:"The version of this file's format."`
}

// ReadTOML decodes the file at path over the defaults in document, which embeds Header.
func ReadTOML(path string, expectedVersion int, document any) error {
	content, err := ReadText(path, "TOML")
	if err != nil {
		return err
	}
	if err := decodeTOML(content, expectedVersion, document); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteTOML writes document with the comments in its struct tags.
func WriteTOML(path string, document any, mode fs.FileMode) error {
	content, err := toml.Marshal(document)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, content, mode)
}

func decodeTOML(content []byte, expectedVersion int, document any) error {
	var tree map[string]any
	if err := toml.Unmarshal(content, &tree); err != nil {
		return describeTOMLError(err)
	}
	if err := checkDistinctNames("", tree); err != nil {
		return err
	}
	// The version is checked first, because another version's settings would appear as unknown.
	var header Header
	if err := toml.Unmarshal(content, &header); err != nil {
		return describeTOMLError(err)
	}
	if header.FormatVersion != expectedVersion {
		return fmt.Errorf("format_version=%d, expected %d", header.FormatVersion, expectedVersion)
	}
	return describeTOMLError(toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(document))
}

// checkDistinctNames refuses two names of one table that differ only in letter case. The decoder gives
// both to one field, so the later would silently override the one that a reviewer has read.
func checkDistinctNames(path string, value any) error {
	switch typed := value.(type) {
	case []any:
		for _, element := range typed {
			if err := checkDistinctNames(path, element); err != nil {
				return err
			}
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, name := range slices.Sorted(maps.Keys(typed)) {
			if other, found := spellings[strings.ToLower(name)]; found {
				return fmt.Errorf("settings %q and %q differ only in letter case", path+other, path+name)
			}
			spellings[strings.ToLower(name)] = name
			if err := checkDistinctNames(path+name+".", typed[name]); err != nil {
				return err
			}
		}
	}
	return nil
}

// describeTOMLError adds the line and the setting, which the library's messages omit.
func describeTOMLError(err error) error {
	decodeErr, found := errors.AsType[*toml.DecodeError](err)
	if !found {
		return err
	}
	line, _ := decodeErr.Position()
	setting := strings.Join(decodeErr.Key(), ".")
	if _, unknown := errors.AsType[*toml.StrictMissingError](err); unknown {
		return fmt.Errorf("line %d: unknown setting %q", line, setting)
	}
	if setting == "" {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return fmt.Errorf("line %d: setting %q: %w", line, setting, err)
}
