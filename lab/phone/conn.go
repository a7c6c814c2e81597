package phone

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"

	"ferrowmere.coop/tallyline/client/wire"
)

// browserHeader is about what a phone's browser adds to a call from another origin.
const browserHeader = "Accept: */*\r\n" +
	"Accept-Encoding: gzip, deflate, br, zstd\r\n" +
	"Accept-Language: en-GB,en;q=0.9\r\n" +
	"Origin: https://wallet.example\r\n" +
	`Sec-Ch-Ua: "Chromium";v="140", "Not=A?Brand";v="24"` + "\r\n" +
	"Sec-Ch-Ua-Mobile: ?1\r\n" +
	`Sec-Ch-Ua-Platform: "Android"` + "\r\n" +
	"Sec-Fetch-Dest: empty\r\n" +
	"Sec-Fetch-Mode: cors\r\n" +
	"Sec-Fetch-Site: cross-site\r\n" +
	"User-Agent: Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36\r\n"

// A conn carries one of a browser's calls at a time, on the caller's goroutine.
// One of net/http's keeps two more, which took much of the lab's time and memory in a crowd.
type conn struct {
	secure  *tls.Conn
	replies *bufio.Reader
	host    string
}

func (c *conn) hangUp() { c.secure.NetConn().Close() }

// post makes a call. If the reply is read to its end and closed, the connection goes to keep.
func (c *conn) post(ctx context.Context, body []byte, keep func(*conn)) (io.ReadCloser, error) {
	stillOpen := context.AfterFunc(ctx, c.hangUp)
	request := make([]byte, 0, 128+len(browserHeader)+len(body))
	request = fmt.Appendf(request, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n%s\r\n", wire.Path, c.host, len(body), browserHeader)
	var response *http.Response
	_, err := c.secure.Write(append(request, body...))
	if err == nil {
		response, err = http.ReadResponse(c.replies, nil)
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the node answered with HTTP status %d", response.StatusCode)
	}
	if err != nil {
		stillOpen()
		c.hangUp()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return &reply{body: response.Body, done: func(whole bool) {
		if stillOpen() && whole && !response.Close {
			keep(c)
		} else {
			c.hangUp()
		}
	}}, nil
}

type reply struct {
	body  io.Reader
	whole bool
	done  func(whole bool)
}

func (r *reply) Read(into []byte) (int, error) {
	n, err := r.body.Read(into)
	r.whole = err == io.EOF
	return n, err
}

func (r *reply) Close() error {
	r.done(r.whole)
	return nil
}
