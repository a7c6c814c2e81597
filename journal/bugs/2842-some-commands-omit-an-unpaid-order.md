Status: fixed

Found by: a model that tested the product, as a lead that another model then reproduced.

# 2842: Several commands' JSON leaves out an unpaid standing order

**How it showed.** With an order unpaid, `request`, `bills`, `balance`, `statement`, `surrender` and others printed no `standing_unpaid`. Nor did any failure.

**Cause.** Each command had to add the key itself.

**Fix.** It is added in one place, to whatever object a command prints once it has opened its device. `device move` opens none.

**Cost.** Each such command reads the device's orders. A failure's object can have a third key.

**Tests.** `TestEveryCommandsJSONTellsOfAnUnpaidStandingOrder`.
