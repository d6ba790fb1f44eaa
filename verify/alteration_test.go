package verify_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/maren-ledger/maren/protocol"
)

// alterFields calls check once for each single alteration of message: a field or list element
// removed, a number or string changed, or one byte changed. It restores the message afterwards.
func alterFields(message protoreflect.Message, path string, check func(path string)) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) {
			continue
		}
		value, fieldPath := message.Get(field), path+"."+field.TextName()
		if !field.IsList() {
			alterValue(value, fieldPath, func(altered protoreflect.Value) { message.Set(field, altered) }, check)
			message.Clear(field)
			check(fieldPath)
			message.Set(field, value)
			continue
		}
		list := value.List()
		for position := range list.Len() {
			alterValue(list.Get(position), fieldPath, func(altered protoreflect.Value) { list.Set(position, altered) }, check)
		}
		last := list.Get(list.Len() - 1)
		list.Truncate(list.Len() - 1)
		check(fieldPath)
		list.Append(last)
	}
}

func alterValue(value protoreflect.Value, path string, setValue func(protoreflect.Value), check func(path string)) {
	checkValue := func(altered any) {
		setValue(protoreflect.ValueOf(altered))
		check(path)
		setValue(value)
	}
	switch original := value.Interface().(type) {
	case protoreflect.Message:
		alterFields(original, path, check)
	case []byte:
		for index := range original {
			altered := slices.Clone(original)
			altered[index] ^= 1 << (index % 8)
			checkValue(altered)
		}
		checkValue(append(slices.Clone(original), 0))
	case string:
		checkValue(original + "x")
	case uint32:
		checkValue(original + 1)
	case uint64:
		checkValue(original + 1)
	case int64:
		checkValue(original + 1)
	}
}

// getProof returns the vector's untrusted message, or nil.
func (v vector) getProof() proto.Message {
	switch {
	case v.Receipt.Value != nil:
		return v.Receipt.Value
	case v.Response.Value != nil:
		return v.Response.Value
	}
	return nil
}

func TestEveryAlterationOfAProvedPartIsRejected(t *testing.T) {
	file, _ := readVectors(t)
	names := []string{"two validator-set changes", "prefix", "old round with a recent tip proof", "expired transaction", "middle of a round"}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, alterationCount := file.Vectors[slices.IndexFunc(file.Vectors, func(v vector) bool { return v.Name == name })], 0
			lightClient := file.newLightClient(t)
			alterFields(v.getProof().ProtoReflect(), "", func(path string) {
				// Blocks do not commit to their number of entries, and Response.round only selects a proof.
				if strings.HasSuffix(path, ".commitment.path.leaf_count") || path == ".round" && v.Kind != "receipt" {
					return
				}
				_, err := v.evaluateVector(lightClient)
				if err == nil && v.Kind != "receipt" {
					// A known header's precommits are ignored, so only a client that lacks it must notice.
					_, err = v.evaluateVector(file.newLightClient(t))
				}
				require.Error(t, err, path)
				alterationCount++
			})
			require.Greater(t, alterationCount, 500)
			_, err := v.evaluateVector(lightClient)
			require.NoError(t, err)
		})
	}
}

// No input may panic a verifier, or prove anything that no valid vector proves.
func FuzzProofs(f *testing.F) {
	file, lightClient := readVectors(f)
	vectors := slices.DeleteFunc(file.Vectors, func(v vector) bool { return v.getProof() == nil || !v.Valid })
	for index, v := range vectors {
		f.Add(uint8(index), protocol.Marshal(v.getProof()))
	}
	f.Fuzz(func(t *testing.T, index uint8, encoded []byte) {
		v := vectors[int(index)%len(vectors)]
		if proto.Unmarshal(encoded, v.getProof()) != nil {
			return
		}
		proved, err := v.evaluateVector(lightClient)
		if err != nil {
			return
		}
		entries, _ := proved["entries"].([]object)
		for _, entry := range entries {
			require.JSONEq(t, `"value of `+entry["key"].(string)+`"`, string(encodeJSON(t, entry["value"])))
		}
		if v.Kind == "receipt" {
			require.True(t, slices.ContainsFunc(vectors, func(valid vector) bool { return slices.Equal(valid.Expected, encodeJSON(t, proved)) }))
		}
	})
}
