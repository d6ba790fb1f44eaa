package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// appendMissingMarkers completes the file names of a damaged database. Pebble keeps its format version and
// the name of its MANIFEST in the names of two empty files, which a read-only database never opens.
func appendMissingMarkers(names []string, formatVersion pebble.FormatMajorVersion) []string {
	var newestManifest string
	for _, name := range names {
		if isManifest(name) && cmp.Or(cmp.Compare(len(name), len(newestManifest)), cmp.Compare(name, newestManifest)) > 0 {
			newestManifest = name
		}
	}
	if newestManifest == "" {
		return names
	}
	for prefix, value := range map[string]string{"marker.format-version.": formatVersion.String(), "marker.manifest.": newestManifest} {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			names = append(names, fmt.Sprintf("%s000001.%s", prefix, value))
		}
	}
	return names
}
