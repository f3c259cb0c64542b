// The access token. sessionStorage keeps it for this tab and this origin alone, including its port.
const STATUS_UNAUTHORIZED = 401;

// Moves a token from the address into the storage, so that it is in no bookmark or screenshot.
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!token) return;
  sessionStorage.setItem('token', token);
  history.replaceState(null, '', location.pathname);
}

// Omits the parameters that are empty.
function callApi(path, parameters = {}, options = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ''));
  return fetchJson(`${path}?${query}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    ...options,
  });
}

function onSubmit(id, handler) {
  getElement(id).addEventListener('submit', (event) => {
    event.preventDefault();
    handler();
  });
}

let notifyToken = () => {};

// Shows the sign-in form until there is a token.
async function waitForToken() {
  takeTokenFromAddress();
  while (!sessionStorage.getItem('token')) {
    [getElement('sign-in').hidden, getElement('fleet').hidden] = [false, true];
    setBadge('health', 'Signed out', 'muted');
    await new Promise((resolve) => (notifyToken = resolve));
    takeTokenFromAddress();
  }
  getElement('sign-in').hidden = true;
}

addEventListener('hashchange', () => {
  takeTokenFromAddress();
  notifyToken();
});
onSubmit('token-form', () => {
  sessionStorage.setItem('token', getElement('token').value.trim());
  getElement('token').value = '';
  notifyToken();
});
