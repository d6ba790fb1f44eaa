package backup

import "io"

// Progress is the position in one step of an operation.
type Progress struct {
	// Step names the unit of Count, such as "rows sorted".
	Step string
	// Total is 0 if it is unknown.
	Count, Total int
}

// progressReader reports the megabytes that are read.
type progressReader struct {
	input                 io.Reader
	step                  string
	readBytes, totalBytes int64
	report                func(Progress)
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.readBytes += int64(count)
	r.report(Progress{Step: r.step, Count: countMegabytes(r.readBytes), Total: countMegabytes(r.totalBytes)})
	return count, err
}

func countMegabytes(sizeBytes int64) int { return int((sizeBytes + 1e6 - 1) / 1e6) }
