// Keeps time for timers.js. Its first message says that it has loaded.

onmessage = ({ data: [id, ms] }) => setTimeout(() => postMessage(id), ms);
postMessage(0);
