// Package payload turns values into the bytes that Gavel carries, and back.
package payload

import (
	"bytes"
	"encoding/json"
)

// Encode copies a []byte, and writes anything else as JSON.
func Encode(value any) ([]byte, error) {
	if raw, ok := value.([]byte); ok {
		return bytes.Clone(raw), nil
	}
	return json.Marshal(value)
}

// Decode undoes Encode. No bytes at all are the zero value, so that a job can be submitted without a payload.
func Decode[T any](data []byte) (value T, err error) {
	if raw, ok := any(&value).(*[]byte); ok {
		*raw = data
	} else if len(data) > 0 {
		err = json.Unmarshal(data, &value)
	}
	return value, err
}
