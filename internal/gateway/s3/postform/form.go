// Package postform parses the HTML form of a POST upload, and checks it against its policy.
package postform

import (
	"errors"
	"io"
	"mime/multipart"
	"os"
	"strings"

	"restripe/internal/gateway/s3/apierror"
)

// maxFieldsSize is S3's limit on the bytes before the content of the file.
const maxFieldsSize = 20 << 10

// Form is a form whose file has not been read yet.
type Form struct {
	// Fields holds the fields before the file, by lower-case name.
	Fields map[string]string
	// File fails unless it ends after FileSize bytes.
	File     io.Reader
	FileSize int64
}

// ParseForm reads the fields of a multipart/form-data body of contentLength bytes. The file must be the last
// field, because its size has to be known before it is stored.
func ParseForm(body io.Reader, contentLength int64, boundary string) (*Form, error) {
	source := &fieldReader{body: body}
	parts := multipart.NewReader(source, boundary)
	form := &Form{Fields: map[string]string{}}
	for {
		part, err := parts.NextRawPart()
		if err != nil {
			return nil, newFormError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			source.hasReachedFile = true
			form.FileSize = contentLength - source.byteCount - int64(len("\r\n--"+boundary+"--\r\n"))
			if form.FileSize < 0 {
				return nil, newFormError(io.ErrUnexpectedEOF)
			}
			form.File = &fileReader{part, form.FileSize}
			form.Fields["key"] = strings.ReplaceAll(form.Fields["key"], "${filename}", part.FileName())
			return form, nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, newFormError(err)
		}
		if _, isRepeated := form.Fields[name]; isRepeated {
			return nil, apierror.InvalidArgument.Errorf("the form has field %q twice", name)
		}
		form.Fields[name] = string(value)
	}
}

func newFormError(cause error) error {
	if apiError, isAPIError := errors.AsType[*apierror.Error](cause); isAPIError {
		return apiError
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return apierror.RequestTimeout.Errorf("reading the fields of the form timed out")
	}
	return apierror.MalformedPOSTRequest.Errorf(
		"the body is not multipart/form-data with a final field named file: %v", cause)
}

// fieldReader yields one byte at a time until the file is reached, so that the parser reads nothing ahead and
// byteCount is then the offset of the file's content.
type fieldReader struct {
	body           io.Reader
	byteCount      int64
	hasReachedFile bool
}

func (reader *fieldReader) Read(buffer []byte) (int, error) {
	if reader.hasReachedFile {
		return reader.body.Read(buffer)
	}
	if reader.byteCount == maxFieldsSize {
		return 0, apierror.MaxPostPreDataLengthExceeded.Errorf("the fields before the file exceed %d bytes", maxFieldsSize)
	}
	count, err := reader.body.Read(buffer[:min(len(buffer), 1)])
	reader.byteCount += int64(count)
	return count, err
}

type fileReader struct {
	part        io.Reader
	unreadBytes int64
}

func (reader *fileReader) Read(buffer []byte) (int, error) {
	count, err := reader.part.Read(buffer)
	reader.unreadBytes -= int64(count)
	if reader.unreadBytes < 0 || errors.Is(err, io.EOF) && reader.unreadBytes > 0 {
		return 0, apierror.MalformedPOSTRequest.Errorf(
			"the file must be the last field, followed by exactly the closing boundary and a line break")
	}
	return count, err
}
