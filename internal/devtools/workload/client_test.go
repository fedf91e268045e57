package workload

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartsOfLargeObjectAreConcurrentAndListedInOrder(t *testing.T) {
	thirdPartStarted, completions := make(chan struct{}), make(chan []minio.CompletePart, 1)
	client := newTestClient(t, Target{PayloadSigning: SignNoPayload},
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch partNumber := request.URL.Query().Get("partNumber"); {
			case request.URL.Query().Has("uploads"):
				fmt.Fprint(writer,
					"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case partNumber != "":
				byteCount, _ := io.Copy(io.Discard, request.Body)
				switch partNumber {
				case "1":
					select {
					case <-thirdPartStarted:
					case <-request.Context().Done():
					}
				case "3":
					close(thirdPartStarted)
				}
				writer.Header().Set("ETag", fmt.Sprintf("%s-%d", partNumber, byteCount))
			default:
				var completion struct{ Part []minio.CompletePart }
				assert.NoError(t, xml.NewDecoder(request.Body).Decode(&completion))
				completions <- completion.Part
				fmt.Fprint(writer,
					"<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
			}
		}))
	require.NoError(t, client.gateways[0].putObject(t.Context(), Object{
		Key: "large", Version: 1, Size: 11*partSize + 5,
	}))

	var expected []minio.CompletePart
	for partNumber := 1; partNumber <= 11; partNumber++ {
		expected = append(expected, minio.CompletePart{
			PartNumber: partNumber, ETag: fmt.Sprintf("%d-%d", partNumber, partSize),
		})
	}
	require.Equal(t, append(expected, minio.CompletePart{PartNumber: 12, ETag: "12-5"}), <-completions)
}
