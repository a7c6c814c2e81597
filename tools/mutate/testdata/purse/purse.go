// Package purse has tests with known gaps.
package purse

func Pay(balance, amount int) int {
	if amount <= balance {
		balance -= amount
	}
	return balance
}

func Untested(a, b int) int { return min(a, b) }
