// A passkey as a lock. WebAuthn's PRF extension gives the same secret each time that the member
// passes the phone's own check, with no network. Nothing signed is used, so no challenge is needed.

const challenge = new Uint8Array(32);
const extensions = { prf: { eval: { first: new TextEncoder().encode("tallyline/1/lock") } } };

const toText = (buffer) => btoa(String.fromCharCode(...new Uint8Array(buffer)));
const toBytes = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
const refuse = () => Promise.reject({ code: "no_passkey" });

/** Whether the authenticator has PRF shows only once a passkey is made. WebAuthn needs a host with a name. */
export const mayHavePasskeys = async () =>
  /[a-z]$/.test(location.hostname) && Boolean(await globalThis.PublicKeyCredential?.isUserVerifyingPlatformAuthenticatorAvailable());

/** Makes a passkey, and then uses it just as unlocking will, so that no lock is set which cannot be opened. */
export async function makePasskey(name) {
  /** @type {PublicKeyCredentialCreationOptions} */
  const publicKey = {
    challenge,
    extensions,
    rp: { name: "Tallyline" },
    user: { id: crypto.getRandomValues(new Uint8Array(16)), name, displayName: name },
    pubKeyCredParams: [-7, -257].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { authenticatorAttachment: "platform", residentKey: "preferred", userVerification: "required" },
  };
  const { rawId } = /** @type {PublicKeyCredential} */ (await navigator.credentials.create({ publicKey }).catch(refuse));
  return askPasskey(toText(rawId));
}

/** Resolves to a vault.Secret. */
export async function askPasskey(passkey) {
  /** @type {PublicKeyCredentialRequestOptions} */
  const publicKey = { challenge, extensions, userVerification: "required", allowCredentials: [{ type: "public-key", id: toBytes(passkey) }] };
  const credential = /** @type {PublicKeyCredential} */ (await navigator.credentials.get({ publicKey }).catch(refuse));
  const secret = credential.getClientExtensionResults().prf?.results?.first;
  return secret ? { passkey, prf: toText(secret) } : refuse();
}
