import { getElement } from "./elements";

/** Enables the Enter VR button if a headset is available, and otherwise says why it is not. */
export async function bindVrButton(
  startSound: () => void,
  attachSession: (session: XRSession) => Promise<void>,
): Promise<void> {
  const button = getElement("vr-button", HTMLButtonElement);
  const xr = navigator.xr;
  if (!xr || !(await xr.isSessionSupported("immersive-vr"))) {
    button.title = isSecureContext ? "No VR headset was found" : "WebXR requires HTTPS";
    return;
  }
  let session: XRSession | undefined;
  button.disabled = false;
  button.onclick = async () => {
    if (session) return session.end();
    startSound(); // The user gesture may have expired once the session starts.
    session = await xr.requestSession("immersive-vr", { requiredFeatures: ["local-floor"] });
    session.addEventListener("end", () => {
      session = undefined;
      button.textContent = "Enter VR";
    });
    await attachSession(session);
    button.textContent = "Exit VR";
  };
}
