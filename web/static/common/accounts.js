/** The number of the cooperative's own account, protocol.Reserve. The ledger's name for it is not one for screens. */
export const reserveNumber = "10000022";
