package httpconn

import (
	"bufio"
	"net/http"
	"strings"
	"unsafe"
)

// impliedCacheControl is the string constant that net/http sets as Cache-Control if a request has "Pragma: no-cache"
// and no Cache-Control. It is empty if net/http sets none.
var impliedCacheControl = probeImpliedCacheControl()

func probeImpliedCacheControl() string {
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader("PUT / HTTP/1.1\r\nPragma: no-cache\r\n\r\n")))
	if err != nil {
		return ""
	}
	return request.Header.Get("Cache-Control")
}

// RemoveImpliedCacheControl removes a Cache-Control that the client has not sent. Only the address of its value
// identifies it: net/http allocates every value that it has read. It must precede the verification of the signature,
// which then fails if it covers a removed header.
func RemoveImpliedCacheControl(header http.Header) {
	if value := header.Get(
		"Cache-Control",
	); value != "" &&
		unsafe.StringData(value) == unsafe.StringData(impliedCacheControl) {
		header.Del("Cache-Control")
	}
}
