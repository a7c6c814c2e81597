package purse

import "testing"

func TestPay(t *testing.T) {
	if Pay(5, 2) != 3 {
		t.Fail()
	}
}
