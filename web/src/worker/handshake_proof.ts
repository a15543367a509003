/** As in src/security/handshake_proof.h. */
const SIGNATURE_SIZE = 16;

/** The C++ HandshakeClaim. text is empty for a viewer that has not been admitted. */
export interface HandshakeClaim {
  text: Uint8Array<ArrayBuffer>;
  key: Uint8Array<ArrayBuffer>;
}

/** Returns the proof in hexadecimal; "" without a claim, or outside a secure context. */
export async function makeProof({ text, key }: HandshakeClaim): Promise<string> {
  if (text.length === 0 || !isSecureContext) return "";
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const signingKey = await crypto.subtle.importKey("raw", key, algorithm, false, ["sign"]);
  const signature = new Uint8Array(await crypto.subtle.sign("HMAC", signingKey, text));
  return [...text, ...signature.subarray(0, SIGNATURE_SIZE)]
    .map((byte) => byte.toString(16).padStart(2, "0"))
    .join("");
}
