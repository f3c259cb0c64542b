// Requests to the page's server.
const REQUEST_TIMEOUT_MS = 60000;
const RETRY_DELAY_MS = 2000;

const waitFor = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Throws an Error with the server's message, and with its HTTP `status` if it has answered.
async function fetchJson(url, options = {}) {
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...options }).catch(() => {
    throw new Error("the page's server does not answer");
  });
  if (response.ok) return response.json();
  const body = await response.json().catch(() => null);
  throw Object.assign(new Error(body?.error?.message ?? `HTTP status ${response.status}`), { status: response.status });
}

// Calls `refresh` until it returns false. After a failure, it calls `handleError` and retries.
async function refreshUntilDone(refresh, handleError) {
  for (;;) {
    try {
      if (!(await refresh())) return;
    } catch (error) {
      handleError(error);
      await waitFor(RETRY_DELAY_MS);
    }
  }
}
