from ops import *

n = Network(witnesses=4, replicas=1, settings='interval = "20ms"\n')
r = n.replicas[0]
for node in [] if CONTROL else [r] + n.witnesses:
    write(node.config, '[keep]\ngb = 0.0001\narchive = "http://127.9.3.1:7481"\n', "a")
n.start()
edit = 'add x.tld. 60 TXT "x"'
first = must(30, "a receipt", lambda: (x := n.post(r, "k", edit))[0] == 200 and x)
must(120, "1,400 statements", lambda: r.head() > 1400)
repeat = within(5, lambda: (x := n.post(r, "k", edit)) == first and x) or n.post(r, "k", edit)
r.restart()
r.moves() or give_up("the log stands still")
taken = within(25, lambda: n.post(r, "k2", 'add y.tld. 60 TXT "y"')[0] == 200)
verdict(repeat == first and taken, "a repeat gets its receipt, and a change is taken after a restart", f"the repeat gets {repeat}; a new change is taken: {taken}")
