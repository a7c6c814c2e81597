// Every word that the wallet shows. To translate it, translate this file and set `language`.
// Amounts, dates and names arrive already formatted.

export const language = "en";

const syncAdvice = "Find signal, and the wallet will sort it out by itself.";
const askSteward = "Please talk to a steward.";
const altered = "It has been changed or forged.";
const copied = `This wallet is a copy or an old backup, so it has stopped paying. Report it lost from another device. ${askSteward}`;
const cheated = `The paying device broke the rules, so this is not paid. ${askSteward}`;

export const t = {
  appName: "Tallyline",
  windowTitle: (screen) => (screen === "Tallyline" ? screen : `${screen} · Tallyline`),
  unit: "credits",
  amount: "Amount",
  reference: "Reference",
  back: "Back",
  next: "Continue",
  cancel: "Cancel",
  done: "Done",
  save: "Save",
  tryAgain: "Try again",
  yes: "Yes",
  notYet: "Not yet",

  tabs: { label: "Main", home: "Wallet", history: "History", settings: "Settings" },
  link: { idle: "Up to date", syncing: "Syncing…", offline: "No signal", failed: "Not synced" },
  status: { saved: "Saved", confirmed: "Confirmed", refused: "Refused" },
  kinds: { advance: "Advance from the reserve", repayment: "Advance paid back", bounce: "Returned: no such account" },

  welcome: {
    headline: "Pay and get paid, with or without signal.",
    offline: "Your phone carries some of your credit, so you can pay anywhere.",
    receipts: "Whoever you pay checks your receipt on the spot.",
    confirmed: "The cooperative confirms each payment when either of you has signal again.",
    invited: "Join with an invitation",
    restore: "I have a recovery sheet",
    noInvitation: "No invitation yet? Ask one of the stewards.",
  },

  join: {
    invited: { title: "Your invitation", prompt: "Point the camera at your invitation" },
    restore: { title: "Your recovery sheet", prompt: "Point the camera at your recovery sheet" },
    nameTitle: "Name this device",
    deviceName: "Name",
    usualName: "My phone",
    deviceNameHint: "It helps you tell your devices apart, for example if one is lost.",
    start: "Start",
    working: "Setting up your wallet",
    stuck: "Your wallet is not set up yet",
    needsSignal: "This needs signal, just this once.",
    startOver: "Start again",
  },

  sheet: {
    title: "Keep your recovery sheet",
    why: "With this sheet you can add a device, or get your account back if this one is lost. It is shown only now.",
    heading: (cooperative) => `${cooperative}: recovery sheet`,
    codeLabel: "QR code of your recovery key",
    warning: "Anyone who has this sheet can spend from your account. Keep it at home, away from your phone.",
    print: "Print the sheet",
    kept: "I have printed it or copied it onto paper",
    finish: "Open my wallet",
  },

  home: {
    canSpend: "You can spend on this device",
    until: (date) => `until ${date}, even with no signal`,
    expired: "Expired: find signal to renew it",
    stopped: "It gets no top-ups",
    notSynced: "It is topped up when there is signal",
    onOthers: "Your other devices will share theirs when they next have signal",
    noCredit: "Your account has no credit free",
    seeAll: "See all your credit",
    pay: "Pay",
    getPaid: "Get paid",
    recent: "Recent payments",
    syncNow: (status) => `${status}. Sync now`,
  },

  warnings: {
    expired: "This device has been without signal for too long to pay. Nothing is lost: it works again as soon as it has synced.",
    expiring: (days) => `Find signal ${days < 1 ? "today" : days === 1 ? "within a day" : `within ${days} days`}, or this device will stop paying until you do.`,
    stopped: {
      paused: "Top-ups are paused. You can still spend what this device carries.",
      suspended: `The stewards have suspended your account, so this device gets no top-ups. ${askSteward}`,
      lost: "This device was reported lost, and gets no top-ups. Retire it in Settings, then add it again.",
      restored_copy: copied,
      barred: `This device's records do not match the cooperative's, so it gets no top-ups. ${askSteward}`,
    },
    storage: "This browser may erase the wallet.",
    storageLink: "Keep it safe",
    update: "A new version is ready.",
    updateNow: "Use it now",
  },

  scan: {
    parts: (have, of) => `Keep going: ${have} of ${of} parts read`,
    noCamera: "The camera is not available. Paste the code, or choose a picture of it.",
    paste: "Paste",
    pasteLabel: "Paste or type the code",
    picture: "Picture",
  },

  code: { part: (part, of) => `Hold it in view: part ${part} of ${of}`, copy: "Copy as text", copied: "Copied" },

  pay: {
    title: "Pay",
    prompt: "Point the camera at their request",
    recent: "Or choose whom to pay",
    byNumber: "Type an account number",
    account: "Account number",
    note: "What is it for? (optional)",
    available: (amount) => `This device can spend ${amount}.`,
    refundUpTo: (amount) => `You can refund up to ${amount}.`,
    confirmTitle: "Check and pay",
    youPay: "You are paying",
    youRefund: "You are refunding",
    left: "Left on this device",
    firstTime: "You have not paid this account before. The name is the one they gave.",
    paidBefore: "You have already paid this request. Its receipt is in your history.",
    confirm: (amount) => `Pay ${amount}`,
  },

  receive: {
    title: "Get paid",
    amountHint: "Leave it empty to let the payer choose.",
    show: "Show my request",
    scanOnly: "Just scan a receipt",
    showThis: "Let the payer scan this",
    codeLabel: "QR code of your request",
    scanNext: "Next: scan their receipt",
    scanTitle: "Scan their receipt",
    prompt: "Point the camera at their receipt",
    good: "Receipt checked",
    goodDetail: "This payment is good",
    unasked: "Not what you asked for",
    unaskedDetail: "The receipt is real, but it is for another amount or another request, perhaps an earlier one.",
    from: (name) => `from ${name}`,
    whatNext: "It is saved on this device. You can spend it once the cooperative has confirmed it, after either of you has signal.",
    bad: "Receipt refused",
    badDetail: "Do not accept this",
    again: "Scan again",
  },

  payment: {
    paid: "Payment made",
    received: "Payment received",
    showReceipt: "Let them scan this receipt",
    receiptLabel: "QR code of the receipt",
    saved: "Saved on this device. The cooperative confirms it when either of you has signal.",
    confirmed: "The cooperative has confirmed this payment. It is final.",
    from: "From account",
    to: "To account",
    when: "When",
    number: "Payment number",
    isRefund: "Refund",
    refund: "Refund",
    rename: "Name this member",
    nameFor: (account) => `Name for account ${account}`,
    nameHint: "Only this device knows the name.",
  },

  history: {
    empty: "No payments yet.",
    export: "Download as a spreadsheet (CSV)",
    exportHint: "The download has every confirmed payment. It needs signal.",
  },

  funds: {
    title: "All your credit",
    unknown: `This device has not heard from the cooperative yet. ${syncAdvice}`,
    shares: { here: "On this device", others: "On your other devices", held: "Held", free: "Not on any device" },
    carryMore: "Carry more on this device",
    carriedUntil: (date) => `Until ${date}`,
    lost: "Reported lost.",
    away: (date) => `Expired ${date}.`,
    claimable: (date) => `The reserve may lend you this from ${date}.`,
    whyHeld: "That device may have made payments that nobody has heard of yet. What it did not spend comes back when it next has signal.",
    unconfirmed: "Not confirmed yet",
    account: "Your account",
    balance: "Balance",
    limit: "Credit limit",
    advanced: "Owed to the reserve",
    whyAdvanced: "The cooperative's reserve lent you this in place of held credit. It is paid back by itself when that credit is freed.",
    asOf: (time) => `As the cooperative had it on ${time}.`,
  },

  carry: {
    label: "How much should this device carry?",
    hint: (here, free) => `It has ${here} now. Another ${free} is not on any device.`,
    risk: "If a device is lost, what it carries is held. Carry what you need, not all you have.",
    ask: "Ask for it",
    now: "This device now carries",
    short: "That is all it can have for now. Your other devices give some back when they next have signal.",
  },

  settings: {
    devices: "Your devices",
    thisOne: "This one",
    unnamed: (number) => `Device ${number}`,
    safety: "Safety",
    about: "About",
    cooperative: "Cooperative",
    lastSync: "Last synced",
    worksOffline: "Opens with no signal",
    storageHow: "This browser has not promised to keep the wallet. If it is erased, payments that only this device knows of are lost. Choose “Install” or “Add to Home Screen” in the browser's menu.",
  },

  addDevice: {
    title: "Add a device",
    steps: ["Scan this code with the new device's camera, to open the wallet there.", "Show it your recovery sheet. You can have five devices."],
    codeLabel: "QR code of the wallet's address",
  },

  pin: {
    title: "PIN",
    on: "On",
    off: "Off",
    why: "A PIN stops someone who picks up your phone from opening the wallet. Keep the phone's own screen lock on as well.",
    current: "Current PIN",
    new: "New PIN",
    again: "New PIN again",
    hint: "Four digits or more.",
    removeHint: "Four digits or more. Leave it empty to have no PIN.",
    locked: "Your wallet is locked",
    yours: "Your PIN",
    unlock: "Unlock",
    forgot: "Forgot your PIN?",
  },

  pause: {
    title: "Pause top-ups",
    when: "If a device has gone missing",
    on: "Top-ups are paused",
    what: ["None of your devices will get more credit, this one included.", "Each can still spend what it already carries, and you can still get paid."],
    needsSheet: "You will need your recovery sheet, or the stewards, to end the pause.",
    now: "Pause now",
    lift: "End the pause",
  },

  lost: {
    title: "Report it lost",
    what: (name, amount) => [
      `“${name}” will never get more credit, and its place is freed for a new device.`,
      `Whoever has it can still spend the ${amount} that it carries, until that expires. After that, the amount is held.`,
    ],
    next: "Scan my recovery sheet",
  },

  retire: {
    title: "Retire this device",
    when: "Before you sell it or give it away",
    what: ["This device hands in all its payments and receipts, and gives back the credit that it carries. This needs signal."],
    needsSheet: "To use your account on a new device, you will need your recovery sheet.",
    done: "This device is retired",
    doneDetail: "All its payments are confirmed, and its credit is back in your account.",
    erase: "Erase the wallet from it",
  },

  broken: {
    title: "The wallet cannot open",
    keepData: "Do not clear this browser's data: it may hold payments that are not confirmed yet. If trying again does not help, ask a steward.",
    details: "Details for the steward",
  },

  unknownRefusal: (code) => `That did not work (${code}). Try again; if it goes on, tell a steward.`,
  refusals: {
    // Paying
    over_grant: "That is more than this device carries. Pay less, or ask to carry more when you have signal.",
    grant_expired: `This device has been without signal for too long to pay. ${syncAdvice}`,
    bad_amount: "Write an amount above zero, like 12.50.",
    bad_account_number: "That account number is mistyped. Check it digit by digit.",
    too_large: "That text is too long. Shorten it.",
    malformed: "That text cannot be used. Check it, and use only ordinary characters.",
    bad_invoice: "That is not a request for payment.",
    own_account: "That is your own account.",
    over_refund: "That is more than is left to refund.",
    unknown_account: "There is no such account.",
    wrong_ledger: "That code belongs to another cooperative.",
    no_code: "No QR code was found in that picture.",

    // Receipts
    not_a_receipt: "That is not a receipt.",
    bad_receipt: altered,
    bad_signature: altered,
    bad_proof: altered,
    unknown_committee: "This device cannot check it until it has synced.",
    receipt_over_grant: "The paying device has spent more than it carries.",
    wrong_payee: "It pays another account, not yours.",
    wrong_till: "It answers a request from another of your devices. Scan it with that one.",
    already_received: "You have already had this receipt. It is not a new payment.",
    receipt_expired: "The paying device has been without signal for too long. If its date or yours is wrong, syncing will mend that.",
    already_confirmed: "This payment is confirmed. They will see it when they next have signal.",
    no_receipt: "This receipt cannot be shown again. The payment reaches them when this device has synced.",
    forked: cheated,
    bad_tail: cheated,

    // Keys and devices
    bad_recovery_key: "That is not an invitation or a recovery sheet, or it is mistyped.",
    not_allowed: `That invitation or sheet has been used or replaced, or is for another account. ${askSteward}`,
    too_many_devices: "Your account already has five devices. Retire one, or report one lost from another. A steward can do that too.",
    order_expired: "This device's date is wrong. Set it, and try again.",
    suspended: `The stewards have suspended this account. ${askSteward}`,
    still_unconfirmed: "Some payments to you are not confirmed yet. Try again in a while.",
    locked: "The wallet is locked.",
    wrong_pin: "That PIN is wrong.",
    pin_wait: "Too many wrong PINs. Wait a while, or use your recovery sheet.",
    bad_pin: "A PIN has four digits or more.",
    pins_differ: "The two PINs are not the same.",

    // The network and the device itself
    unavailable: "The cooperative cannot be reached just now. Paying still works; this needs signal.",
    restored_copy: copied,
    device_exists: "This wallet has already joined an account.",
    corrupt_log: `This device's records are damaged. ${askSteward}`,
    not_saved: "The browser could not save this, so nothing was done. Free some space on the device, and try again.",
    newer_version: "This needs a newer version of the wallet. Open it with signal, and it will update.",
    stopped: "The wallet's program did not start, or has stopped. The first start needs signal.",
  },
};
