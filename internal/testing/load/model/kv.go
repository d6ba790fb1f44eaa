package model

var kvMethods = map[string]method{
	"put":              {"writer", "", fieldTypes{"key": parsePath, "value": parseScalar}, putValue},
	"delete":           {"writer", "", fieldTypes{"key": parsePath}, deleteValue},
	"compare_and_swap": {"writer", "", fieldTypes{"key": parsePath, "expected": parseNullableScalar, "value": parseScalar}, swapValue},
	"increment":        {"writer", "", fieldTypes{"key": parsePath, "delta": parseInteger}, incrementValue},
	"append":           {"writer", "", fieldTypes{"key": parsePath, "value": parseText}, appendText},
}

func putValue(s *state, args arguments) Outcome {
	return newResult(`{"existed":%t}`, s.setRow(args.getString("key"), args["value"]))
}

func deleteValue(s *state, args arguments) Outcome {
	return newResult(`{"existed":%t}`, s.deleteRow(args.getString("key")))
}

func swapValue(s *state, args arguments) Outcome {
	key := args.getString("key")
	if current, _ := getRow[any](s, key); expandValue(current) != expandValue(args["expected"]) {
		return newError("mismatch")
	}
	s.setRow(key, args["value"])
	return newResult(`{}`)
}

func incrementValue(s *state, args arguments) Outcome {
	key := args.getString("key")
	current, found := getRow[any](s, key)
	sum, isInteger := current.(int64)
	sum += args.getInteger("delta")
	switch {
	case found && !isInteger:
		return newError("wrong_type")
	case sum < -maxInteger || sum > maxInteger:
		return newError("overflow")
	}
	s.setRow(key, sum)
	return newResult(`{"value":%d}`, sum)
}

func appendText(s *state, args arguments) Outcome {
	key := args.getString("key")
	current, found := getRow[any](s, key)
	text, isText := expandValue(current).(string)
	text += args.getString("value")
	switch {
	case found && !isText:
		return newError("wrong_type")
	case len(text) > maxTextBytes:
		return newError("too_large")
	}
	s.setRow(key, text)
	return newResult(`{"length":%d}`, len(text))
}
