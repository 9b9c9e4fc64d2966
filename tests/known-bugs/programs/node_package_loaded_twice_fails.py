#!/usr/bin/python3
"""If one process loads the Node package and better-sqlite3 afresh, as `jest -i` does for each test file, the second copy's transactions throw a TypeError.

No fault. The control loads them once.
"""
from lib import *

serve()
PROGRAM = '''
    const [name] = process.argv.slice(2);
    try {
      for (const file of [1, 2]) {
        require("pagefold").load({ files: `${name}.db=${name}`, writers: "many" });
        const db = new (require("better-sqlite3"))(`${name}.db`);
        db.transaction(() => db.prepare("INSERT INTO orders VALUES (?)").run(file))();
        db.close();
        if (name !== "control") for (const path in require.cache) if (path.endsWith(".js")) delete require.cache[path];
      }
      console.log("ok");
    } catch (error) {
      console.log(error.message);
    }
'''


def outcome(name):
    connect(name).execute('CREATE TABLE orders(n)')
    return must(with_node_package(PROGRAM, name))


need(outcome('control') == 'ok', 'the control failed')
told = outcome('shop')
verdict(told != 'ok', 'the second copy said: ' + told)
