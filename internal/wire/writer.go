package wire

import "google.golang.org/protobuf/encoding/protowire"

// Writer is an encoded message. Fields that are written in ascending order give the bytes of the general encoder.
type Writer []byte

// BeginElement starts a nested message or an entry of a list. The caller then writes exactly sizeBytes.
func (w *Writer) BeginElement(number protowire.Number, sizeBytes int) {
	*w = protowire.AppendVarint(append(*w, byte(protowire.EncodeTag(number, protowire.BytesType))), uint64(sizeBytes))
}

// WriteBytes omits an empty value.
func (w *Writer) WriteBytes(number protowire.Number, value []byte) {
	if len(value) > 0 {
		w.BeginElement(number, len(value))
		*w = append(*w, value...)
	}
}

// WriteVarint omits the value 0.
func (w *Writer) WriteVarint(number protowire.Number, value uint64) {
	if value != 0 {
		*w = protowire.AppendVarint(append(*w, byte(protowire.EncodeTag(number, protowire.VarintType))), value)
	}
}

// MeasureBytes returns the size of what WriteBytes writes.
func MeasureBytes(value []byte) int {
	if len(value) == 0 {
		return 0
	}
	return MeasureElement(len(value))
}

// MeasureVarint returns the size of what WriteVarint writes.
func MeasureVarint(value uint64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(value)
}

// MeasureElement returns the size of an element with its tag and length.
func MeasureElement(sizeBytes int) int { return 1 + protowire.SizeBytes(sizeBytes) }
