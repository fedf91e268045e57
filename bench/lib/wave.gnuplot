# Arguments: the CSV of bench run --series, the CSV of sample_wave_traffic, the Unix time of the rack loss, and a title.
set terminal svg size 900,560 font "sans-serif,13" background "white"
set datafile separator comma
stats ARG1 skip 1 using 1 nooutput
start_time = STATS_min
set xrange [0:STATS_max - start_time]
set lmargin 10
set grid
set arrow from ARG3 - start_time, graph 0 to ARG3 - start_time, graph 1 nohead dashtype 2
set label "rack killed" at ARG3 - start_time, graph 0.92 offset 0.5, 0
set multiplot layout 2,1 title ARG4

set ylabel "ms"
set logscale y
set key bottom right
plot ARG1 skip 1 using ($1 - start_time):(strcol(3) eq "get" ? $8 : NaN) with points pointtype 7 pointsize 0.5 title "read p99 of each second", \
	50 dashtype 3 linecolor "red" title "50 ms"

unset logscale y
set key top right
set yrange [0:*]
set xlabel "seconds"
set ylabel "MiB/s, all nodes"
# The counters are collected about every 2 seconds, so each rate is the mean over 4 samples.
rate_command = "< awk -F, -v OFS=, '{ time[NR] = $1; conversion[NR] = $2; repair[NR] = $3 } NR > 4 { seconds = $1 - time[NR - 4]; " . \
	"print sprintf(\"%.3f\", $1 - seconds / 2), ($2 - conversion[NR - 4]) / seconds, ($3 - repair[NR - 4]) / seconds }' '" . ARG2 . "'"
plot rate_command using ($1 - start_time):($2 / 2**20) with lines linewidth 2 title "conversion", \
	rate_command using ($1 - start_time):($3 / 2**20) with lines linewidth 2 title "repair"
unset multiplot
