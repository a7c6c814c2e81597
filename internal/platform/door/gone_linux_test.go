package door

import (
	"net"
	"testing"
)

func TestACallerThatHungUpInTheQueueIsNotLetIn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	d := ForDevices().Listen(listener)
	call := func() net.Conn {
		caller, err := net.Dial("tcp", d.Addr().String())
		if err == nil {
			_, err = caller.Write([]byte("hello"))
		}
		if err != nil {
			t.Fatal(err)
		}
		return caller
	}
	call().Close()
	waiting := call()
	defer waiting.Close()

	first, err := d.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if first.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Fatal("the caller that had gone was let in")
	}
}
