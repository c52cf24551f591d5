from ops import *

n = Network(witnesses=4, replicas=1, settings='interval = "20ms"\n')
r = n.replicas[0]
for w in [] if CONTROL else n.witnesses:
    write(w.config, '[keep]\ngb = 0.0001\narchive = "http://127.9.3.1:7481"\n', "a")
n.start()
edit = 'add x.tld. 60 TXT "x"'
first = must(30, "a receipt", lambda: (x := n.post(r, "k", edit))[0] == 200 and x)
must(120, "1,400 statements", lambda: r.head() > 1400)
r.kill()
shutil.rmtree(r.data)
r.start()
r.moves(60) or give_up("the log stands still")
taken = within(40, lambda: n.post(r, "k2", 'add y.tld. 60 TXT "y"')[0] == 200)
repeat = n.post(r, "k", edit)
verdict(repeat == first and taken, "a change is taken, and a repeat gets its receipt", f"a new change is taken: {taken}; the repeat gets {repeat}")
