// A handler may change its request, as by hashing the password in its body. A repeat must not do that twice.

const PARTS = ["body", "params", "query"];

const isRequest = (it) => typeof it?.method === "string" && it.headers !== undefined;
const isData = (it) => Array.isArray(it) || (it && typeof it === "object" && [null, Object.prototype].includes(Object.getPrototypeOf(it)));

// Returns a function that makes the plain data of any request among `args` as it is now.
function keepRequests(args) {
  // Koa's is part of its context.
  const requests = args.filter(isRequest).flatMap((it) => (isRequest(it.request) ? [it, it.request] : [it]));
  const parts = requests.flatMap((request) => PARTS.map((name) => [request, name, Object.getOwnPropertyDescriptor(request, name)]));
  const kept = new Map();
  for (const waiting = parts.map(([, , it]) => it?.value); waiting.length; ) {
    const data = waiting.pop();
    if (!isData(data) || kept.has(data)) continue;
    kept.set(data, Object.getOwnPropertyDescriptors(data));
    for (const { value } of Object.values(kept.get(data))) waiting.push(value);
  }
  return () => {
    for (const [request, name, property] of parts) if (isData(property?.value)) Reflect.defineProperty(request, name, property);
    for (const [data, properties] of kept) {
      for (const name of Object.keys(data)) Reflect.deleteProperty(data, name);
      for (const [name, property] of Object.entries(properties)) Reflect.defineProperty(data, name, property);
    }
  };
}

module.exports = { keepRequests };
