Status: fixed

Found by: [the second review of what businesses use](../review-of-business.md#the-second-review).

# 1663: the example shop dropped a paid order

**How it showed.** If the service lost `sales.db`, an order's payment came as `incoming.confirmed`. The example took that event and did nothing, so the order was never packed.

**Fix.** It keeps each bill under its `ref`, as the shop's page advises.

**Test.** `TestTheExampleShopPacksWhatIsPaid` in `e2e`.
