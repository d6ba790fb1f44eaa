package store

import (
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wire"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The field numbers of WriteLog and Write.
const (
	deletedPrefixesField, writesField, saltField, applicationSaltField = 1, 2, 3, 4
	keyField, valueField, deletedField                                 = 1, 2, 3
)

// DecodeWriteLog gives the same result as proto.Unmarshal. For the canonical encoding it makes a few
// allocations instead of three for each write, and the result refers to encoded, which must not change.
func DecodeWriteLog(encoded []byte) (*pb.WriteLog, error) {
	if log, isCanonical := decodeCanonicalLog(encoded); isCanonical {
		return log, nil
	}
	log := &pb.WriteLog{}
	return log, proto.Unmarshal(encoded, log)
}

func decodeCanonicalLog(encoded wire.Reader) (log *pb.WriteLog, isCanonical bool) {
	log = &pb.WriteLog{}
	for range encoded.CountElements(deletedPrefixesField) {
		log.DeletedPrefixes = append(log.DeletedPrefixes, encoded.ReadBytes(deletedPrefixesField))
	}
	writes := make([]pb.Write, encoded.CountElements(writesField))
	log.Writes = make([]*pb.Write, len(writes))
	for index := range writes {
		fields, _ := encoded.ReadElement(writesField)
		write := &writes[index]
		write.Key = fields.ReadBytes(keyField)
		write.Value = fields.ReadBytes(valueField)
		write.Deleted = fields.ReadVarint(deletedField) != 0
		if !fields.IsDone() {
			return nil, false
		}
		log.Writes[index] = write
	}
	log.Salt = encoded.ReadBytes(saltField)
	log.ApplicationSalt = encoded.ReadBytes(applicationSaltField)
	return log, encoded.IsDone()
}
