/** Returns a function that posts to another thread. What is posted in one turn of the event loop travels together. */
export function gathering<T>(port: { postMessage(messages: T[]): void }): (message: T) => void {
  const messages: T[] = [];
  return (message) => {
    if (messages.push(message) === 1) setImmediate(() => port.postMessage(messages.splice(0)));
  };
}
