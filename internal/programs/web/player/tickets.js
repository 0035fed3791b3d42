// Asks the broadcaster's site for tickets. The peer decides when, and checks what comes: see docs/tickets.md.

async function post(address, request) {
  if (!address) throw new Error("This page does not say where to get one.");
  const response = await fetch(address, { method: "POST", body: new URLSearchParams(request), credentials: "include" })
    .catch(() => Promise.reject(new Error("The broadcaster's site could not be reached.")));
  const text = await response.text(), { ok, status, headers } = response;
  if (ok) return text;
  const explained = status >= 400 && status < 500 && headers.get("Content-Type")?.startsWith("text/plain") && text;
  throw new Error(explained || `The broadcaster's site answered with status ${status}.`);
}

// askForTicket takes {broadcast, key}, or for a television {broadcast}, and the address that the link gives.
// It rejects with words for the viewer.
export async function askForTicket(player, request, linked) {
  return String(await (player.getTicket?.(request) ?? post(player.getAttribute("ticket-url") ?? linked, request))).trim();
}
