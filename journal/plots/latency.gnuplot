# Draws latency.svg from latency.csv. Run `gnuplot latency.gnuplot` in this directory.
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "latency.svg"
set datafile separator comma
set xlabel "Offered queries a second, all classes"
set ylabel "Time to a verified answer, ms"
set xrange [250:1000]
set logscale y
set yrange [200:10000]
set ytics (200, 300, 500, 750, 1000, 2000, 5000, 10000)
set grid linecolor "#cccccc"
set key top left reverse Left
set style data linespoints
plot "latency.csv" skip 1 using 1:4 title "All classes, p99" linecolor "#777777" pointtype 9 linewidth 2, \
     "" skip 1 using 1:3 title "Standard, p99" linecolor "#d55e00" pointtype 7 linewidth 2, \
     "" skip 1 using 1:2 title "Standard, p50" linecolor "#0072b2" pointtype 5 linewidth 2, \
     "" skip 1 using 1:2:($5 > 0 ? sprintf("%g%% refused", $5) : "") with labels offset 1,-1 notitle, \
     750 title "Target for the standard p99" linecolor "#d55e00" dashtype 2
